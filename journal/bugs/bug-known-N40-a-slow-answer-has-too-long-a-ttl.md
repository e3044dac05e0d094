# known-N40: a TTL is too long if its answer takes over 200 ms to reach the client (open)

**Found by** a review of the design's limits.

**Cause.** A client counts the TTL from when the answer arrives, and a node allows 200 ms for the way there. Two runs in which the answer is quick, and is held up, look alike to it. etcd is the same.

**What is left to try.** A proxy could take off the time that it has held an answer. A client is safe if it counts from when it sent the request.

**Test.** `TestALeaseLastsItsTTLFromWhenASlowAnswerArrives` in internal/server/etcdapi is marked.
