# moves-3: After the first run on an older backup, `cairn verify` passed a lost chunk again

**Found by** an independent test of the fix of [operator-G3](bug-operator-G3-a-backup-that-lost-a-chunk.md).

**How it showed.** A chunk that the previous release had copied was lost. `verify` called that a gap and passed, though a reported revision could not be restored.

**Cause.** The first note of what had been reported started at the newest snapshot.

**Fix.** A copier that takes over such a backup first notes each stretch that it finds. A hole that is already there, before a later snapshot, looks just like a gap between two runs, and is listed as one.
It costs a put for each stretch, once.

**Test.** `TestACopierThatTakesOverABackupWithoutNotesClaimsAllThatItFinds` in `internal/tool/backup`.
