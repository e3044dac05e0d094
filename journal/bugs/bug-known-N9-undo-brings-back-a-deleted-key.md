# known-N9: `cairn undo` brought back a key that was made and deleted meanwhile

**Found by** [an earlier test of the undo](../733-breaking-backup-undo-and-the-live-import.md), after which the promise was given a limit.

**How it showed.** A key was missing when the plan was shown. Another client made it and deleted it. The undo put the old value back, and exited with 0.

**Cause.** A missing key has revision 0 whatever has happened to it, so no compare can see that.

**Fix.** A plan that creates keys watches the prefix for deletions from the revision at which it found them missing. Before the first write, and after each, it waits until the watch has caught up.
A key that was deleted meanwhile is left alone and named. If that happened while its own transaction was on the way, it is deleted again, unless someone has changed it since, and named. Either way the command fails.

**What is left.** In that last case the old value shows for one round trip. etcd's API has no condition that would prevent it, so it would take a new kind of compare.
That is open: `TestAMissingKeyThatIsMadeAndDeletedAsItIsPutBackNeverShowsItsOldValue` is marked as expected to fail.

**Cost.** One more round trip for each batch of 64 keys.

**Test.** `TestAMissingKeyThatIsMadeAndDeletedMeanwhileStaysDeleted` in `internal/tool/undo`.
