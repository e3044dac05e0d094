# known-N5: One bad bit dropped a node's whole backlog, and its log

**Found by** reading, and shown by an independent test of outages: one flipped bit on each of three disks, each in another file, lost 1,600 of 1,600 confirmed writes.

**Cause.** Two things were one: a disk with a hole must not vote, and it was also emptied. `Spill.Load` made garbage of every file at the first error, and `wal.Open` dropped the log.

**Fix.** The node still forgets its incarnations. But the backlog's files move to `remains/`, and every whole batch of the log is copied there before the log is emptied.
The pieces go to the bucket with the node's saved log, and are deleted once the history is shown to hold them, by checksum.
`cairn recover` joins overlapping chunks and logs of different nodes, with or without a head. A running node that meets a bad file as it saves its backlog saves the others.
A damaged description of a saved log is written again, and not taken for a saved one.

`cairn recover` refuses without `--accept-loss` if a gap cuts off a saved log or committed objects, or if nothing shows where the history ends. The gap that a leader's last parallel uploads leave is covered by `--give-up`.

**Failed.** At first a node did not start if its log was damaged and its disk full. Seed 20 of the simulation showed that. It starts, holds the pieces in memory, and leaves the damaged files in place until there is room.

**Weighed.** Letting the nodes fill each other's holes, and take over by themselves. A disk with a hole cannot show where its log ended, so that would have to trust it.

**Cost.** A new folder, and an optional field `partial` in a saved log's description. Damaged files stay until the operator deletes them.

Where only a log leads over a hole in the chunks, the command holds all that follows in memory.

**An encrypted log** stored its key once, so damage to the manifest still cost every entry. The wrapped key is now in a spare file too, which needs no new format, and only a salvage reads.
It costs one more sync at a start. A disk that is too full for it goes without. `TestTheLossOfTheManifestCostsAnEncryptedLogNoEntry` was marked.

**Tests.** `TestARecoveryKeepsEveryWriteThatIsSoundOnSomeDisk` and `TestARecoveryStopsAtAHoleInEveryDiskOnlyIfThatLossIsAccepted` in internal/tool/recovery. The second takes over the claim about a log to which no chunks lead from `TestARecoveryReadsNoSavedBacklogIntoMemory`.
`TestARebuildNeedsConsentToALossIfTheNodesMayHaveRunSinceTheyLastSaidAnything` asked only for a warning, and asks for a refusal too.
`TestALaggingNodesLogLeadsOverAHoleInEveryBacklog` is there too. `TestABadBlockCostsTheLogOneBatchAtMost` and `TestADamagedLogIsNotEmptiedUntilWhatIsSoundHasBeenKept` in internal/storage/wal.
