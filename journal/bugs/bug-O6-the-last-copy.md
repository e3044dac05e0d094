# O6: When the bucket was emptied, the advised step destroyed the last copy

**How it showed.** After a recursive delete the nodes halted with all the data. `etcdctl snapshot save` waited for ever, and `cairn recover` made them start over on an empty store.

**Cause.** A snapshot, and signing in, waited for a leader. And the empty store is always a history that a rebuild can keep.

**Fix.** A halted node signs users in, and saves a snapshot, without a leader. It saves the state at the end of its log, not the one that it has shown: a follower learns of a commit after the client may have.
Its record says that it has halted. `cairn recover` refuses if there is a gap and such a node has not left, or if no record is left to tell by. `--accept-loss` is for when those nodes have died since.

At first a halted follower that lagged saved a file without the last confirmed writes, and gave no error. Now it asks the other nodes where their logs end, and refuses unless all have halted and none is ahead.
The saved logs and the records could not tell it: they may be deleted too, or be from an earlier loss. If a node is gone for good, the operator accepts the loss by creating a file that the refusal names.
A node that had restored, but halted before it had a leader, could at first save nothing.

**Tests.** `TestIfTheBucketIsEmptiedTheDataCanBeSavedFromTheHaltedNodes` in test/recovery, with users on, `TestAHaltedNodeThatMayLackConfirmedWritesSavesNoSnapshotUnlessToldTo` and `TestANodeThatHaltsBeforeItHasHadALeaderStillSavesASnapshot` beside it, `TestAHaltedNodeSavesTheWritesThatItHasNotShown` in internal/server/etcdapi, and `TestARebuildRefusesToDestroyWhatOnlyRunningNodesHave` in internal/tool/recovery. The original reproduction passes.

**Cost.** A node's record has one more field, and peers one more message. A node that crashed long ago, and still has a record, makes a halted one ask for that file. A halted node checks passwords against the users at the end of its log ([Q1](bug-Q1-a-halted-node-goes-by-old-users.md)).

**Attacked.** With real processes, a follower that was cut off saved a file without a confirmed write, and nodes that were waiting for a voter saved nothing. Both are mended, as above, and their tests
failed before. The original reproduction still passes. The two in-process tests fail with their fixes turned off.

**Attacked again.** A write that only the bucket had could still be missing from the file: see [Y1](bug-Y1-a-snapshot-short-of-the-bucket.md). Nodes that were asked for a snapshot before they had had a leader
went on once the head was put back, and a watch from the start on each of them had every event.
