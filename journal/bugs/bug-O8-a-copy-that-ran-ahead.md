# O8: A wrong --bucket that named a copy wiped the unflushed logs

**How it showed.** The nodes crashed, and were started on a copy of the bucket that had a higher epoch, counter and index. They served it, and replaced their logs, which alone held confirmed writes.

**Cause.** A start compared the disk's mark with the head by numbers alone, and the protocol drops any log that the bucket has passed by.

**Fix.** Two parts. A start looks for the disk's marks in the bucket's history, by checksum, and refuses if another entry is there (`Archive.CheckLineage`). That cannot tell a copy that was recovered, that has dropped
that history, or that branched after the mark. So unflushed entries that the history is not shown to hold are first copied to a data directory under `set-aside/`, with the incarnations that the disk remembers.
A takeover from those directories needs no recovery. Refusing in these cases too would stop every node after an ordinary takeover or recovery.

**What remains.** Only 16 are kept. On a disk with no room for one, a node refuses to start only if the bucket has been recovered, since a node with a full disk must be able to follow after a takeover.
Otherwise it saves the entries under `logs/` in the bucket. At first it only warned, and then dropped them.

**Tests.** `TestACopyThatHasRunAheadOfADiskIsNotItsBucket` in internal/storage/archive, and `TestALogThatACopyOfTheBucketDisplacesIsSetAside` in test/recovery, and `TestALogThatCannotBeSetAsideOnTheDiskIsSavedInTheBucket` in internal/node. The original reproduction passes.

**Cost.** A start under another leader than the disk last saw reads up to three chunks, and may write the unflushed entries once more. A data directory has a new folder.

**Attacked.** A disk with no room to set the log aside still lost it: mended, as above. `TestNodesKilledWithReallyFullDisksKeepEveryPromise` and the original reproduction pass after that.
The way back from a log that was saved in the wrong bucket is tested only as far as a recovery finding it. The test of the lineage fails with the check turned off.

**Attacked again.** With real processes, a deposed leader saved 30 unconfirmed writes under `logs/`. The cluster then passed `cairn verify` and restarted from a crash of all. After the head was spoiled,
`cairn recover` named that log as dropped, kept every confirmed write, and brought none of those back.
