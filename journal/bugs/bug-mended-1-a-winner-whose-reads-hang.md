# mended-1: A winner whose reads of chunks hung kept the lease

**Found by** an independent test of [the fix of tails-1](bug-tails-1-winners-depose-each-other.md), with real processes.

**How it showed.** A relay never answered the first winner's gets of chunks, and passed all else. Nobody served for the 120 s of two runs, though another node was well. Nothing was lost.

**Cause.** `hasTail` counted a read that was under way as progress. So the winner gave way only once two reads had each used up eight attempts.

**Fix.** A get reports its bytes as they arrive (`bucket.WithProgress`), and only those count. A winner whose read has brought none for 16 s gives way, or after two thirds of a lease if that is longer.
A byte counts once, however often its get begins again.

**Turned down.** Each of these is a planted mistake.

- To count whole chunks brings tails-1 back on a link where one takes 25 s.
- To count every byte keeps a winner whose gets all stop halfway, since each attempt brings the first half again.
- To allow only the usual two thirds of a lease, 10 s, has winners depose each other if a first byte takes 14 s. The bucket allows a get 15 s.

**Cost.** If a get breaks off, and takes over 16 s to get as far again while no other brings anything, the winner gives way, and its successor begins again.

**Tests.** `TestAWinnerWhoseReadsOfChunksHangGivesWay`, `TestAWinnerWhoseReadsOfChunksStopHalfwayGivesWay` and `TestAWinnerWaitsForAChunkThatIsOnlySlow` in test/sim, with four planted mistakes, and progress_test.go in bucket/stores.
