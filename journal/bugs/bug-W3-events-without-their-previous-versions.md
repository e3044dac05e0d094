# W3: a slow watcher that compaction passed lost `prev_kv`

**How it showed.** After a compaction at 99, a watcher that had been set aside for a full outbox got 49 updates without `prev_kv`, and no error.

**Cause.** The hub itself catches up a watcher that is under 512 revisions behind. It never compared the cursor with the compaction, as a pass does, and left out the previous
version of every compacted revision. The package's model forgave any such revision.

**Fix.** The hub leaves such a watcher to a pass, which ends it as compacted. One that wants no previous versions misses nothing, and goes on as before.
The model now forgives only the very revision of a compaction, and with that it found the bug by itself in ten or more of its histories.

**Test.** `TestASlowWatcherThatCompactionPassesGetsNoEventWithoutItsPreviousVersion`, in internal/watch. The original case, with real processes, passes.

**Cost.** Such a watcher must list again, as with etcd.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
