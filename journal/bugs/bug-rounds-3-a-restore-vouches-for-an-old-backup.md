# rounds-3: a restore from a backup of 13136ef0 claims to have all that was reported

**Found by** a tester of backup, recovery and upgrades, with real processes.

**How it showed.** 13136ef0's backup reported revision 3, and then lost its last chunk. A restore exited 0 at revision 2, and said that it had "all that the backup has ever reported". `cairn verify` passed too.

**Cause.** Such a backup has no note of what it reported, so the loss cannot be seen. cmd/cairn/restore.go prints the assurance for every backup.

**Attempts.** None was made. For a backup with no note under `source/`, the command should say that it cannot tell. That would leave out one that lost its end before a newer copier took it over.

**Test.** `TestARestoreDoesNotVouchForABackupThatNotedNoReports` in cmd/cairn, marked as expected to fail.

**Fixed since.** With no note under `source/`, the command warns that it cannot tell. Otherwise it claims only the revisions that the backup has a record of reporting, which is true of one that a newer copier took over too. The test is no longer marked, and also expects the warning.
