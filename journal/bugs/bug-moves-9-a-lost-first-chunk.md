# moves-9: a backup's lost first chunk was not copied again

**Found by** an independent test of the changes to backups and moves.

**How it showed.** The backup's first chunk was deleted. The next run exited with 0 and left it out, though the source had it. `cairn verify` did report the loss.

**Cause.** Only that chunk showed the copier that the history began at the empty state, so it looked for breaks from the first snapshot on.

**Fix.** A claim that starts there shows it too, unless something has expired.

**Test.** `TestALostFirstChunkIsCopiedAgain` in `internal/tool/backup`.
