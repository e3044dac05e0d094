# known-N11: Two winners of one epoch both lead if the records are deleted with the head

**Open.** **Found by** a reading of [R10](bug-R10-a-third-bid.md), [F42](bug-F42-a-recovery-kept-an-opening-entry.md) and F6, and shown in the simulation.

**How it shows.** A winner confirms writes, and dies with its follower. The head is put back, their records are deleted, and a rival's bid that was on its way lands. The rival confirms other writes at the same revisions.

**The two runs.** In the other, the first bid never landed, and both nodes died. Until the first winner has flushed, the bucket is the same in both, and the rival must go on.

**Not tried.** Once it has flushed, a chunk of that epoch survives. [N13](bug-known-N13-a-rollback-with-the-records.md)'s look does not find it: a winner makes none, and it is for later epochs.
A winner could look just after it has begun to serve. That would shorten the second history, and not prevent it.

**Test.** `TestASecondWinnerConfirmsNothingThoughTheFirstOnesRecordsAreDeleted` in test/sim is marked.
