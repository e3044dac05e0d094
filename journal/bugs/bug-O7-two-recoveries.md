# O7: A recovery that lost to another said that it had succeeded

**How it showed.** Two commands ran at once, one with a survivor's log and one without. The second won the put. The first said "Recovered", though the writes that it had promised were gone.

**Cause.** After a failed condition it took any head with its own recovery epoch for its own put, whose reply was lost. Two recoveries of one head have the same epoch.

**Fix.** The history must pass through this command's own jump, whose checksum covers all that it kept.

**Test.** `TestARecoveryThatLosesToAnotherFails` in internal/storage/archive. The original reproduction passes.

**Cost.** None.

**Attacked.** Read. A put that landed, but whose jump has already left the history, is reported as lost, which errs on the safe side. The test fails with the fix reverted.
