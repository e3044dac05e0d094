# moves-8: a backup that was emptied under `--follow` looked healthy

**Found by** an independent test of the changes to backups and moves.

**How it showed.** Every object of the backup was deleted. The copier went on reporting revisions with no lag. After 15 minutes it copied the data again, but not `head`, so nothing could be restored.

**Cause.** The marker and the notes were written only as a process began.

**Fix.** Each round reads the marker first. If that is missing, the copier counts a failure, stops its jobs, forgets what it had reported, and takes the backup up as a new process would.

**Cost.** One read of the destination each second. The loss of other objects alone is still noticed only every 15 minutes.

**Test.** `TestAFollowingCopierBeginsAgainInADestinationThatWasEmptied` in `internal/tool/backup`.
