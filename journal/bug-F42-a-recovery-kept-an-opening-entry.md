# F42: A recovery without voters could keep a second winner's log

**Found by** reading, in a review of [R1](bug-R1-a-head-that-is-put-back.md).

**How it showed.** In a test that lays out the logs, and not with real processes. With the newest head back, a log that ended in a second winner's opening entry was kept in place of one with later writes.
A record or saved log that tells of that winner's head mostly leads to a rebuild, which has [its own proof](bug-N4-outranked-by-a-false-takeover.md). But a follower may have the entry and not the head, and the winner may die before its record lands.

**Cause.** Running nodes' logs, saved logs and uploaded chunks were ranked by epoch and index alone.

**Fix** (`recovery/tail.go`). An opening entry that nothing follows counts for nothing if the head does not know its epoch, and gives way to a log of the same epoch that has gone on. The recovery's epoch is still above it.

**Test.** `TestARecoveryDoesNotPreferASecondWinnersOpeningEntryToWrites` in internal/recovery, for each pair of the three sources. Four of its seven cases fail under the old ranking, and three guard what must not change.

**Cost.** If the best log ends in an opening entry, the command looks again, and may fetch another.

**Not covered.** If the first winner's opening entry reached no log that survives, a second winner's of the same epoch looks just like it. An ordinary takeover ranks as before.
Since [R10](bug-R10-a-third-bid.md) only one winner of an epoch has an opening entry, unless the records were lost too. The recovery's case was not reproduced.

**Attacked** with real processes, for a recovery that keeps less than before. Nine recoveries without voters passed the checks that they had before, five of them just after a bid had landed. No second winner was arranged.
