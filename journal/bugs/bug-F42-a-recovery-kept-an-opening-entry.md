# F42: A recovery without voters could keep a second winner's log

**Found by** reading, in a review of [R1](bug-R1-a-head-that-is-put-back.md).

**How it showed.** In a test that lays out the logs, and not with real processes. With the newest head back, a log that ended in a second winner's opening entry was kept in place of one with later writes.
A record or saved log that tells of that winner's head mostly leads to a rebuild, which has [its own proof](bug-N4-outranked-by-a-false-takeover.md). But a follower may have the entry and not the head, and the winner may die before its record lands.

**Cause.** Running nodes' logs, saved logs and uploaded chunks were ranked by epoch and index alone.

**Fix** (`recovery/tail.go`). An opening entry that nothing follows counts for nothing if the head does not know its epoch, and gives way to a log of the same epoch that has gone on. The recovery's epoch is still above it.

**Test.** `TestARecoveryDoesNotPreferASecondWinnersOpeningEntryToWrites` in internal/tool/recovery, for each pair of the three sources. Four of its seven cases fail under the old ranking, and three guard what must not change.

**Cost.** If the best log ends in an opening entry, the command looks again, and may fetch another.

**What that left.** If the first winner's opening entry reached no log that survives, a second winner's of the same epoch looks just like it. An ordinary takeover ranks as before.
Since [R10](bug-R10-a-third-bid.md) only one winner of an epoch has an opening entry, unless the records were lost too.

**Attacked** with real processes, for a recovery that keeps less than before. Nine recoveries without voters passed the checks that they had before, five of them just after a bid had landed. No second winner was arranged.

**That was reproduced** with real processes. The first winner was killed as its bid landed. An older head was put back and the records were deleted, and a new node won the same epoch and uploaded its opening entry.
With the newest head and records back, the command kept that entry, and dropped ten confirmed writes of a node that had answered. It said that only the missing disks' writes were lost. That breaks promise 47.

**The second fix** is a refusal. If the log that would be kept ends in an opening entry, and another that survives has entries which it lacks, the command names both and changes nothing.
To rank the other higher would bring back, after an ordinary takeover, writes of which a client may have been told "never".
`TestARecoveryDoesNotDropWritesForTheOpeningEntryOfAWinnerThatLeftNoRecord` in test/recovery is that case, and then keeps every write by following the guide.
`TestARecoveryRefusesToDropEntriesForAnOpeningEntryAlone` has each pair of sources.

**Its cost.** It takes `--accept-loss` if the voters are lost between an ordinary takeover and its first write, and a log survives with entries that the takeover dropped.

**Not covered.** A second winner that left no record and went on past its opening entry has led like any other, and its log still ranks highest. See [what cannot be noticed](../../docs/operate/recovery.md#what-cannot-be-noticed).

**Attacked** at b89f418, with real processes. In 131 recoveries, all nodes had been killed under load within 0.2 s of a bid. None was refused, and none lost a write that its plan said it would keep.
The refusal came only when a leader that was cut off had logged 14 MB that nobody else got, and the next had written nothing. There both ways of going on kept every confirmed write.
But it also came after two ordinary takeovers, for the first leader's log. To follow the guide then lost ten confirmed writes of the epoch between.
By reading, the guide also moved chunks that the head may name, since a name has its writer's epoch. And `--accept-loss` skips this check, also if it is given for another refusal.

**The third fix,** by that tester. The command refuses only if the other log would not be outranked without the opening entries. Run again, that case was not refused and lost nothing.
The row "an epoch between has gone on" of `TestARecoveryRefusesToDropEntriesForAnOpeningEntryAlone` failed before. The guide now moves only the last chunk of that epoch.

**A second winner that went on** was then tried. With real processes, the plan said that a node had answered with revision 21, kept revision 12, and named only the missing disks as lost. Carried out, it dropped confirmed writes of that node.

**The fourth fix.** The plan names every log that survives and has entries which it drops. Promise 47 lets a recovery lose writes if it says which. It cannot keep both branches, and after an ordinary takeover the logs look just the same.
`TestARecoveryDoesNotDropWritesUnsaidForASecondWinnerThatWentOn` in test/recovery was marked, and now passes, and `TestAPlanNamesEachLogThatItDrops` has each source. It costs one more look at the bucket, and a fetch of each such log.

**Attacked** at 6b0235e, the third and fourth fixes, with real processes. In 34 recoveries, all nodes had been killed under load within 0.2 s of a bid. None was refused or hung, and none lost a write that its plan said it would keep.
In five more, an old leader had a branch of unconfirmed writes, and all kept every confirmed one. No older head was put back. Three flaws showed:

- With `--accept-loss`, a failure to read the other logs is ignored. The node with that branch answered and was then paused, and the plan did not name the branch.
- Without the flag, that case fails and says that the node "has the best log". It works once the node is back.
- A branch of 20 chunks was named as 20 branches, one for each chunk.

By reading, a branch that left the history before the bucket's tip is not named.

**A fifth fix,** for those three. The plan says so if a log could not be read, and names each branch once. `TestAPlanNamesABranchOnceOrSaysThatItCouldNotReadIt` failed before, and the tester's first and third cases were run again.

**Attacked** at 723c9f7, by reading the fifth fix and running two of the same cases on real processes, once each. With a node paused and `--accept-loss`, the plan said that a log could not be read. A branch of 20 chunks was named once.
Both kept every confirmed write, and no unconfirmed one. Nothing was found, and no new case was tried.
