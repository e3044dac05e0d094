# guests-1: Giving up a node that had left cleanly excused a gap in the bucket

**Found by** an independent test's reading of the code, and then shown by a test. With `--succession` a node that has left may have come back as a guest, so `cairn recover` has it given up.
The command then went on past missing objects without `--accept-loss`.

**Cause.** Any node that was given up was taken to explain a gap, as a leader's last parallel uploads do.

**Fix.** One that had left cleanly does not. A guest uploads nothing.

**Cost.** None.

**Test.** `TestGivingUpANodeThatMayBeAGuestIsNoConsentToAGap` in internal/tool/recovery.
