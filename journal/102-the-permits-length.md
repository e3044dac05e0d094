Decision: the permit lasts 100 ms whatever the flags say, and a stalled leader gets it back from its followers. 2027-01-05. Stands, but [192](192-a-leader-that-keeps-stalling.md) made it 130 ms.

# The permit's length

The [permit](01-leader-lease.md) lasted the leader's own `--leader-timeout`, but it is the followers' timeout that decides when
it is replaced. `go test ./test/faults -run LongTimeout` pauses a leader that has a timeout of a minute among followers with the
default. Before, it woke deposed and put two chunks, an index and a head. The head's put lost, so no write was harmed, but the
promise is that it uploads nothing. Now it puts nothing.

| option | what it costs |
|---|---|
| The leader publishes its timeout, and followers wait at least that long | One node's flag slows everyone's failover, and older builds would not obey |
| Followers tell the leader theirs | A new field in each acknowledgement, and a node that the leader has not heard from is still unknown |
| **A constant below the least timeout that the flag allows** | Stalls of 100 ms are common on a busy machine, and each withdraws the permit |

The constant is safe by construction, so the work was in making stalls cheap. A stall used to end with a read of the head. If stalls
come more often than the bucket answers, that never succeeds. With a pause of 110 ms in every 310 ms, and a bucket that takes a second,
the simulated leader fails the story `TestALeaderThatKeepsStallingGoesOnFlushingToASlowBucket`; that version is kept as a planted
mistake. The leader now accepts the same evidence as for a linearizable read, which takes one round trip to its followers. Uploads
that are under way wait for the answer instead of failing.

Two things were wrong at first. Without voters that evidence is the lease, which proves nothing once the leader has begun to release
it; the simulation found that. And once a put could wait, a deposed leader's put of the head could have gone on when the same process
got a permit as a candidate. The permit now names the epoch for heads too.
