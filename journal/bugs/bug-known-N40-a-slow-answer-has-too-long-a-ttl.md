# known-N40: a TTL is too long if its answer takes over 200 ms to reach the client (open)

**Found by** a review of the design's limits.

**Cause.** A client counts the TTL from when the answer arrives, and a node allows 200 ms for the way there. Two runs in which the answer is quick, and is held up, look alike to it. etcd is the same.

**What is left to try.** A proxy could take off the time that it has held an answer. A client is safe if it counts from when it sent the request.

**Test.** `TestALeaseLastsItsTTLFromWhenASlowAnswerArrives` in internal/server/etcdapi is marked.

## Why no program can notice

Suppose that a node answers a renewal with a TTL of *T*, and hears nothing more of that lease. In one run the holder has died, so promise 31 has the lease end at some time *E* after the answer was sent.
In another run the holder lives, and the network delivers the answer at *E* − *T*/2, or later. Up to *E* the nodes see the same in both, since a balancer or the holder's kernel can acknowledge what the program has yet to read.
So the lease ends at *E* in the second run too, before *T* has passed since the answer arrived. That holds for any margin and any *T* above zero.

A proxy that took off its own delay would shorten one leg of the way, and leave the argument as it is. Only the holder can measure the whole way: a lease does last *T* from when its renewal was *sent*.

## Second reading

**The proof stands for a node, and for etcd's own clients.** It does not cover package `client`, which runs in the holder and so can measure the whole round trip.

That was tried ([the patch](bug-known-N40-client-takes-off-the-round-trip.patch)): the package takes what the round trip took beyond 200 ms off the TTL. It cannot tell a slow way back from a node that held the renewal, as one does through a failover.
The patch's test has a node hold the renewal of a 2 s lease for 1.3 s. It passes without the change, and with it the holder is told that its live lease has ended. Any failover would also shorten TTLs, which is N33. It was not kept.

**Left to try,** for that package alone: a node says how long it held each renewal, or the package renews again in place of passing a slow answer on.
