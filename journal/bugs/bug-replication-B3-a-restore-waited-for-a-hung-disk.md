# replication-B3: A node whose disk hung never ended a restore

**Found by** an independent test of replication. A follower with a frozen disk fell behind, and then answered no read until the disk was thawed.

**Cause.** A restore first synced the head's inline chunks to a file, with no timeout.

**Fix.** Every write of that file is given up after 3 s, and no other is begun while it hangs.

**Cost.** While the disk hangs, that node keeps no copy of those chunks against the loss of the head. It could not before either.

**Test.** `TestKeepingInlineChunksDoesNotWaitForADiskThatHangs` in internal/node.
