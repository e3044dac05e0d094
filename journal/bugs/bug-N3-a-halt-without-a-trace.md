# N3: the nodes halted, and `cairn recover` found nothing to mend

**How it showed.** In a search, which is not kept, that put an older head back at random among pauses and partitions, let all nodes halt, and then asked what a snapshot and a recovery would keep.
In 16 of 2,000 runs every node was halted for good, and the bucket showed no loss. Without voters the command then says that there is nothing to recover. Nothing wrong was confirmed.

**Cause.** [R1](bug-R1-a-head-that-is-put-back.md)'s second fix. A leader's record tells of a head before the leader goes by it, and from then on a node halts if that head is lost. As it halted, the leader wrote
its record again, with the head before, and so destroyed the only trace of the reason.

**Fix.** A process's record never goes back behind what it has told.

**Test.** `TestTheBucketShowsTheLossForWhichTheNodesHaveHalted` in `test/sim`, which failed before, and a planted mistake. The first 1,000 runs of the search then showed no such halt.
In none of those runs did the snapshot of [N1](bug-N1-a-snapshot-of-the-second-branch.md) or the rebuild of [N2](bug-N2-recover-refused-an-empty-branch.md) lack a write that had been shown. One rebuild in a hundred refused.
A later run found [N4](bug-N4-outranked-by-a-false-takeover.md).
The 50,000 fresh seeds from 64,400,001 passed with this fix, before those of R9 and R1 were merged with it.

**Cost.** In that state a node no longer starts on the older head, as it did: it takes the newest head, or a recovery.

**Attacked.** In [R1's search](bug-R1-a-head-that-is-put-back.md#the-third-fix) with real processes, `cairn recover` never found nothing to mend. A second reader checked the story, which was moved to three voters: it still catches its mistake.
