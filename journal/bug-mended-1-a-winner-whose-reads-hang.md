# mended-1: A winner whose reads of chunks hang keeps the lease (open)

**Found by** an independent test of [the fix of tails-1](bug-tails-1-winners-depose-each-other.md), with real processes.

**How it shows.** A relay never answered the first winner's gets of chunks, and passed all else. Nobody served for the 120 s of two runs, though another node was well. Nothing was lost.

**Cause,** from reading. `hasTail` counts a read that is under way as progress. So the winner gives way only once two reads have each used up eight attempts.

**Left to try.** Count only bytes that arrive. A fixed limit would bring tails-1 back on a slow link. Nothing was built.

**Test.** `TestAWinnerWhoseReadsOfChunksHangGivesWay` in test/sim is marked.
