# known-R1a: All nodes stay halted though the newest head is back

**Open.** **Found by** the promise check, with real processes. [R1](bug-R1-a-head-that-is-put-back.md) has its history.

**How it shows.** A late bid lands on a head that was put back, and its record tells of the win. The newest head is put back, and fails that record. Nothing wrong is confirmed, but it takes `cairn recover`.

**The two runs.** In the other, the second winner was announced, confirmed writes with a quorum, and died before it flushed. Its record is the same in both, since that is written first.

**Weighed, and not built.** A second winner that lives could disown its win. It and each follower would have to take that head back out of a record, a saved log and a disk. That is no small rule, and a mistake in it joins two histories.

**Test.** `TestNodesGoOnWhenTheNewestHeadIsBackThoughASecondWinnerHasLed` in test/sim is marked.
