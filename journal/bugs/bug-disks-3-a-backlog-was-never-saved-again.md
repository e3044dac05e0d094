# disks-3: After a saved chunk was lost, `cairn recover` led to `--accept-loss`, though a node had every write

**Found by** an independent test of [the fix for N5](bug-known-N5-one-bad-bit-dropped-the-backlog.md), which had dropped the advice to move the saved log away. A restarted node found its log in the bucket, and uploaded nothing.

**Cause.** A voter's sealed log had the same name after a restart.

**Fix.** The name has [the process that saves it](bug-disks-1-a-saved-log-was-outgrown.md), so a restart saves all again, and the refusal says to restart.
A node also saves an empty log at the end of a damaged backlog, so that a hole before it is refused even if its log had no entries.

**Cost.** Each restart without a leader uploads the backlog again.

**Tests.** `TestARestartedNodeSavesWhatTheBucketHasLostOfItsBacklog`, and the case "their logs are empty" of `TestARecoveryStopsAtAHoleInEveryDiskOnlyIfThatLossIsAccepted`, in internal/tool/recovery.
