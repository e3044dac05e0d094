# ledger-5: every node was ready while the bucket had none of an outage's writes

**Found** by an independent check of the promises. After an outage with 6 MB of writes, and a bucket that came back at 500 kB/s, `/readyz` passed for 31 s while the head was at revision 1 of 61. That broke promise 141.

**Cause.** Readiness counted only the backlog that had been spilled, and only whole chunks are.

**Fix.** Each node notes the last entry that was confirmed while the bucket was in trouble. A leader is not ready until the head has reached it, and tells the others.

That first missed an outage of a second or two, which `/readyz` names before the protocol counts its puts as failing. The test found that by chance.

**Cost.** Nodes are ready up to a flush later after any such trouble.

**Left.** A process that starts after the outage has noted nothing. With a crash of all three nodes added to the script, they were ready 20 s too early. `TestNoNodeThatStartsAfterAnOutageIsReadyUntilTheBucketHasItsWrites` is marked.

**What failed for that.** A node began by noting the end of its log, and a follower went by its own note too. That test passed. But with a long `--flush-interval` no node was ready for that long after a crash, and two tests of test/recovery failed. It needs a new leader to flush what it inherits at once.

**Test.** `TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAnOutage` and `TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAShortOutage` in test/e2e.
