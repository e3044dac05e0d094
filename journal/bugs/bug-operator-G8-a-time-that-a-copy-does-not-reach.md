# operator-G8: `restore --time` and `undo --time` gave an older state for a time that a copy does not reach

**Found by** an independent test of the operator's tools.

**How it showed.** Asked for a time at which the cluster had 50 keys, a restore from an earlier copy gave 10. An undo deleted the other 40 from the running cluster. Both exited with 0.

**Cause.** A head without voters vouched for all later time, wherever it lay.

**Fix.** Package `reach` is the one place that decides whether a bucket has every write confirmed by some time. A later entry or the head's `flushed` proves it anywhere.
The lack of voters proves it only if the identity, read after the head, says that this is the home. `restore`, `undo`, `backup` and `status` all ask there.

A restore with no moment only warned that writes might be missing. It now means the moment at which the command began, and must prove that. So a running source works as before,
and a crashed one, a copy or a moved original needs `--revision` or `--accept-loss`. From a backup it means all that the backup has reported. A flag that every restore from a backup needed would have told nobody anything.

**Cost.** A restore from a running cluster with voters first waits for its next head, up to a third of a lease.

**Tests.** `TestEveryToolGivesTheRightDataOrAnErrorFromAnySourceWithAnyObjectLost` in `cmd/cairn` is the rule as one table: seven commands, six kinds of source, and each object missing or damaged in turn.
`TestARestoreToATimeRefusesUnlessTheBucketHasAllThatWasConfirmedByThen` in `test/recovery` has the crashed source.
The promise checker restores a copy that was made under load, so its profile gives `--accept-loss`. Its rules are unchanged.
