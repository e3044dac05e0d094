# O6: When the bucket was emptied, the advised step destroyed the last copy

**How it showed.** After a recursive delete the nodes halted with all the data. `etcdctl snapshot save` waited for ever, and `cairn recover` made them start over on an empty store.

**Cause.** A snapshot, and signing in, waited for a leader. And the empty store is always a history that a rebuild can keep.

**Fix.** A halted node signs users in, and saves a snapshot, without a leader. It saves the state at the end of its log, not the one that it has shown: a follower learns of a commit after the client may have.
Its record says that it has halted. `cairn recover` refuses if there is a gap and such a node has not left, or if no record is left to tell by. `--accept-loss` is for when those nodes have died since.

**What remains.** A halted follower that lagged saves a file without the last confirmed writes. Refusing there would lock the data in if the leader is dead too, so the guide says which node to ask.

**Tests.** `TestIfTheBucketIsEmptiedTheDataCanBeSavedFromTheHaltedNodes` in test/recovery, with users on, `TestAHaltedNodeSavesTheWritesThatItHasNotShown` in internal/etcdapi, and `TestARebuildRefusesToDestroyWhatOnlyRunningNodesHave` in internal/recovery. The original reproduction passes.

**Cost.** A node's record has one more field. A halted node checks passwords against the users that it last knew, as it already did tokens.
