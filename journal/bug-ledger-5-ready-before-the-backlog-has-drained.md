# ledger-5: every node was ready while the bucket had none of an outage's writes

**Found** by an independent check of the promises. After an outage with 6 MB of writes, and a bucket that came back at 500 kB/s, `/readyz` passed for 31 s while the head was at revision 1 of 61. That broke promise 141.

**Cause.** Readiness counted only the backlog that had been spilled, and only whole chunks are.

**Fix.** Each node notes the last entry that was confirmed while the bucket was in trouble. A leader is not ready until the head has reached it, and tells the others.

**Cost.** Nodes are ready up to a flush later after any such trouble. **Left.** A process that starts after the outage has noted nothing. In a run of the first script the three nodes were never all ready too early, but two were for 0.6 s, perhaps after a takeover.

**Test.** `TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAnOutage` in test/e2e.
