# P5: A node with an empty disk answers before it has caught up

**It showed** as serializable reads, from a node that had just started, at revisions older than writes confirmed before its start. It took a bucket that lacked more than the leader sends at once.

**Cause.** A follower shows what is committed from its first batch on, and clients were held only while there was no state at all.

**Fix.** A member submits one linearizable read of its own as it starts. Until that is done it hangs up on new clients, holds the calls of any that it let in to hear of a missing leader,
and fails `/readyz` and `/serving`. The read is not left to the first client: a node that had long caught up would then refuse serializable reads if that client came while nobody led.
A read-only node has no such read, and is unchanged.

**Tests.** `TestANodeWithAnEmptyDiskAnswersNothingUntilItHasCaughtUp` in `test/e2e` is the original reproduction with a fifth of the data. The original passes too.

**Cost.** A node serves one round trip later after a start, plus the time to fetch the backlog from the leader.

**Attacked,** with real processes. While a node caught up over a link of 1 MB/s, the leader was killed, or the bucket failed, or the node's link to the leader was cut for 2 s.
Each time it came to serve, and had the confirmed revision. Nothing cancels its first read, and that is sent again like any other.
