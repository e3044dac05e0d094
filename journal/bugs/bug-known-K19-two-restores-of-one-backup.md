# K19: two restores of one backup could get the same revisions

**Found by** the second reading of [known-N3](bug-known-N3-one-error-leaves-the-family.md). It was issue 19.

**Cause.** A restore took a backup for a source that can only be read, and drew its revisions with no regard to earlier restores.

**Fix, in part.** Restores note their starts in the backup, and keep at least 10^10 revisions from each other, and the first two a whole block. [Page 1362](../1362-restores-of-one-backup.md) has the options, the cost and what stays open.

**Test.** `TestRestoresOfOneBackupStartFarApartAlsoIfTheyRace` in internal/tool/backup.
