# operator-G3: `cairn verify` passed a backup that had lost a chunk

**Found by** an independent test of the operator's tools.

**How it showed.** With one chunk deleted, the copier went on reporting revision 61, `verify` passed, and a restore gave 6 keys of 60.

**Cause.** [By design](../720-a-second-copy.md) nothing recorded how far a backup reached. So a lost object looked like the hole that a killed copier leaves, or like the end.

**Fix.** Before it reports a revision, the copier puts an empty object under `reached/` that names the range of entries. `verify` fails unless every such range can be restored or has expired,
and a restore with no moment fails unless it reaches the last. A following copier lists the backup every 15 minutes, and copies again what has gone.
In a backup without such notes, chunks beyond the last gap count as damage, since either may be true. One run of the copier settles that.

A note of the end alone was not enough: a later snapshot would have hidden the hole before it. To put chunks strictly in order would not have shown the loss of the last.

Two more were found on the way. A backup of a cluster with no entries reported revision 1, and could not be restored. And a restore of an early moment went by that part's tip
for its new revisions, if the note of the source's blocks trailed. It now starts beyond all that the backup has.

**Cost.** One more put for each round that copies anything, so at most one a second. Listing a backup takes up to twice as long. The previous release ignores the new objects.

**Tests.** In `internal/tool/backup`: `TestVerifyNamesEachLostObjectAndNoRestoreFallsShortOfWhatWasReported`, `TestABackupWithoutNotesIsReadAndContinuedAndAHoleInItIsAnError`,
`TestAFollowingCopierReplacesWhatTheBackupHasLost`, `TestABackupOfAClusterWithNoWritesCanBeRestored` and `TestARestoreOfAnEarlyMomentStartsBeyondAllThatTheBackupHas`.
