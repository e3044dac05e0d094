# rounds-2: `cairn backup` reports revisions that rest on a damaged object of its own

**Found by** a tester of backup, recovery and upgrades, with real processes.

**How it showed.** A bit flipped in a backup's chunk after its newest snapshot. The next run exited 0 and reported revision 5, which could not be restored, though the source still had the chunk. A unit test shows the same for the backup's only snapshot. `cairn verify` names the chunk, and the restore fails and gives no wrong data.

**Cause.** `claimTip` goes by the names in a listing. An object that an earlier process copied is checked only if it is put again.

**Attempts.** None was made. The plan is for each process to read the newest snapshot and the chunks after it before its first report. Each single run would then download as much as a restore, and `--follow` would report nothing new until it had. Damage that comes later would still pass.

**Test.** `TestARunReportsNothingThatRestsOnADamagedObject` in internal/tool/backup, marked as expected to fail.

**Fixed since.** A copier reads back what its report rests on, goes on reading, and copies a damaged object again: see [925](../925-a-backup-that-checks-itself.md). The test is no longer marked, and check_test.go has more.
`TestADamagedObjectInTheWayIsNotCountedAsCopied` expected an error that told the operator to delete the object. It is now `TestADamagedObjectInTheWayIsCopiedAgain`, and expects a restore to succeed.
`TestTheLagCountsFromWhenItLastHadEverything` expected a new process to give the lag before it had read anything. It now expects no finite lag until then, and the same lag afterwards.
