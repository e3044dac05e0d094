# disks-4: `cairn recover` went on while damaged nodes were still saving their pieces

**Found by** an independent test of [the fix for N5](bug-known-N5-one-bad-bit-dropped-the-backlog.md). On a link of 100 kB a second, the command kept 0 of 960 writes that running nodes were uploading.

**Cause.** A damaged voter must be given up, and that turned off the only check that it had finished. Its uploads held up its record, so it also looked quiet.

**Fix.** A node's first record says how far its remains reach. The command refuses while a restarted voter holds more than the plan keeps and has not finished saving, or while records still change after five minutes.

**Cost.** A voter that was restarted, and was lost before it had saved, takes `--accept-loss` as well as `--give-up`.

**Test.** `TestARecoveryDoesNotGoOnWhileANodeThatIsGivenUpIsSavingItsLog` in internal/tool/recovery.
