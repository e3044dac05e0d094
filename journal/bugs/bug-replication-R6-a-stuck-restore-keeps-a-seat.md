# replication-R6: a voter that cannot finish its restore keeps a light node from its seat (open)

**Found by** an independent test of replication, on 7e9f140d. A voter that could not reach the bucket fell out of the leader's log. 81 s later the cluster still had two voters of three.

**Cause.** `recruit` counts any live full node that is restoring as a filled seat, for any length of time.

**Not tried.** A limit of time would also recruit beside every honest restore of a large store, which takes minutes. The leader needs to know whether the restore gains, which no message says.

**Test.** `TestALightNodeTakesTheSeatOfAVoterThatCannotFinishItsRestore` is marked.
