# paths-3: an observer of an empty election that moves in an outage hears of no winner until the bucket is back

The fix of [doors-2](bug-doors-2-an-observer-of-an-empty-election.md) caused it, and stays: without it such an observer misses winners, and this bug only made it hear of them late.

**Found** by an independent test of the fixes, with real processes. Three nodes of 512 MiB had twelve observers of an empty election, through a proxy. 150,000 other keys of 400 bytes came and went, which is more than the index in memory holds.
The bucket went down, a follower was killed, and a candidate won. Four observers stayed open and silent for the 40 s that were tried, and heard within 3 s of the bucket's return. It did not show without the outage or those keys, nor on 13136ef0.

**Cause,** from reading the code. The revision of the response that says that nobody has won never advances. The next node must replay from there (`electedAt`), which needs the bucket. The shortcut for a quiet election is only for one that has a winner.

**Fix.** Every 2 s in which only other keys have changed, a node sends such an observer another response without a key. It does so beside a quiet winner too, who may be replaced while the observer moves. All twelve observers of the original case then heard within 0.1 s.

**Turned down.** The watches' checkpoints come every 20 s, and those keys came and went in less.

**Cost.** One small response every 2 s for each observer through a proxy or package `client`.

**Test.** `TestAnObserverOfAnEmptyElectionThatMovesInAnOutageHearsOfItsWinner` in test/e2e failed before. `TestAnObserverOfAQuietWinnerIsGivenNewerRevisionsToResumeFrom` in internal/server/proxy has the other case.
