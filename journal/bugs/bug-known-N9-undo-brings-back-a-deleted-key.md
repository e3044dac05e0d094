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

**Fixed** after v0.4.0, with that new kind of compare. Each batch says through which revision the watch has shown no deletion, and the leader refuses it if one of its keys has been deleted since.
A key whose lease's id was granted again as it was put back also showed for a moment, and has a second such compare. The code that took keys away again is gone, and the test is no longer marked.

| how the leader knows | verdict |
|---|---|
| The revision of the last deletion of any key | It never holds on a busy cluster. |
| A tree of deleted keys, as the places in locks have | It adds an edit of a tree to every deletion on every node. |
| One table that all states share | It is the cheapest, but states would no longer be immutable. |
| **A list of the last 4,096 at most** | Chosen. A deletion adds 24 bytes and a hash, and other writes nothing. Only the last round trip is ever asked about. |

No snapshot has the list, so nodes may differ in what they know. That is why these compares count only where the leader's verdict is logged: every node works nested compares out again.
`TestAMissingKeyThatIsMadeAndDeletedMeanwhileStaysDeleted` now expects "left alone" where it expected "deleted again".
