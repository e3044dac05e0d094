# A test killed the leader, and took it for a follower

**Found by** `.ci/run` on 071e0cc2, in `TestAnObserverOfAnEmptyElectionThatMovesInAnOutageHearsOfItsWinner` under the race detector.

**Cause.** The test chose its victim before 70 s of load. Near the end, a deletion of 1,000 keys took 322 ms, the followers gave up on the leader, and the victim won. The test then began an outage of the bucket and killed it. Writes stopped, as documented. Nothing shows why the leader was silent for that long.

**Fix.** The test asks who leads just before the outage, and kills one of the proxy's two nodes that does not. Its load, its limits and its check are the same.
