# N1: a halted node saved a snapshot of the wrong branch

**Found by** a review of the changes to the log, the head and the archive.

**How it showed.** In a review, and then with real processes. A leader that was cut off confirmed a write through the bucket, and an older head was put back. Another node's bid landed on it, and
all halted, as they should. `etcdctl snapshot save` on the winner or its follower then gave a file without that write, and no error. The node that had it would have sent the operator to them.

**Cause.** The check of [O6](bug-O6-the-last-copy.md) and [Y1](bug-Y1-a-snapshot-short-of-the-bucket.md) compared positions by epoch and then index. The winner's opening entry is of a later epoch than anything
that was confirmed. A takeover compares only the logs that pass through the bucket's tip, and the check had left that half of the rule out.

**Fix.** Each node says how far it knows the log to be committed. A node saves only if its log passes through the furthest of those, and a log that does not is no longer said to reach further.

**Test.** `TestNeitherASnapshotNorARecoveryKeepsABranchThatBeganOnAHeadThatWasPutBack` in test/recovery, which lacked the write before.

**Cost.** The message Halt keeps its layout, and its last position now also counts writes that only the voters hold. That part has no test of its own.

**Attacked.** In 147 runs of [R1's search](bug-R1-a-head-that-is-put-back.md#the-third-fix) with real processes some halted node saved a snapshot, and none lacked a confirmed write. Saving with the file that accepts a loss was tried later, and broke: [F40](bug-F40-sent-to-a-second-winner.md).
