# operator-G9: A nightly backup took a second history, and then expired the first

**Found by** an independent test of the operator's tools.

**How it showed.** The source was put back from an older copy and adopted. The next run came after the retention, took the other history for a gap, and in time deleted the first.

**Cause.** A source that no longer had the backup's last entry was trusted, unless it had been recovered or seen to part. An adoption left no such sign.

**Fix.** The backup notes the source's identity whenever it has accepted that source's history. It crosses a gap only to a home with the same identity.
To refuse every gap would have ended all nightly backups.

**Cost.** After a move, a backup that does not run within the retention must begin again in a new prefix: it cannot tell a move from a putting back.
A backup that has no such note yet trusts its first source, as before.

**Test.** `TestAGapIsNotCrossedToASourceWithAnotherIdentity` in `internal/tool/backup`.

The script that first showed it passes once its `cairn adopt` is given `--assume-no-original`.
