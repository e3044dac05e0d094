# disks-2: A start with a bad backlog file on a full disk hid the damage

**Found by** an independent test of [the fix for N5](bug-known-N5-one-bad-bit-dropped-the-backlog.md), which caused it. At its second start the node was refused, and never saved its pieces.

**Cause.** On a full disk the log stays as it is, with its incarnations. The backlog's files were moved away all the same, so the next start saw no damage.

**Fix.** They move only once the log has durably been emptied. Until then they are read where they are, so a start needs no room at all.

**Cost.** None.

**Test.** The case "a disk is full at first" of `TestARecoveryKeepsEveryWriteThatIsSoundOnSomeDisk` in internal/tool/recovery.
