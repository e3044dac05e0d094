# operator-G6: `verify` passed a damaged `head.spare`

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** With a bit of the spare changed, `backup` and `verify` exited with 0. The manual's step of copying it to `head` then gave a backup that could not be opened.

**Cause.** It was read only as a backup began.

**Fix.** `verify` fails if it is damaged, and says so if it is missing, as in backups of v0.3.0. A copier reads it at each listing, puts it if it is missing, and counts damage to it, without ceasing to copy. That costs one read.

**Test.** `TestADamagedSpareIsNamedAndALostOneIsPutAgain`, and `TestBackupAndVerifyFailOverADamagedSpare` in cmd/cairn.
