# paths-3: an observer of an empty election that moves in an outage hears of no winner until the bucket is back

**Still open.** The fix of [doors-2](bug-doors-2-an-observer-of-an-empty-election.md) caused it, and stays: without it such an observer misses winners, and now it only hears of them late.

**Found** by an independent test of the fixes, with real processes. Three nodes of 512 MiB had twelve observers of an empty election, through a proxy. 150,000 other keys of 400 bytes came and went, which is more than the index in memory holds.
The bucket went down, a follower was killed, and a candidate won. Four observers stayed open and silent for the 40 s that were tried, and heard within 3 s of the bucket's return. It did not show without the outage or those keys, nor on 13136ef0.

**Cause,** from reading the code. The revision of the response that says that nobody has won never advances. The next node must replay from there (`electedAt`), which needs the bucket. The shortcut for a quiet election is only for one that has a winner.

**Left to try.** No fix has been tried. A node could send that response again now and then, as it sends watches their checkpoints.

**Test.** `TestAnObserverOfAnEmptyElectionThatMovesInAnOutageHearsOfItsWinner` in test/e2e is marked as expected to fail, and needs `-known`.
