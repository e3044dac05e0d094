# F7: `cairn recover` did not mention a learner that had not answered

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** All three voters were gone, and a learner that was running had every confirmed write. It could not dial the command back. The plan named only the voters as silent, so the guide's
reason to say no never showed, and 28 of 300 keys were lost.

**Cause.** Every node with a record was asked, but only voters were accounted for.

**Fix.** The plan names each node that was asked in vain, and counts its disk among those whose writes are lost.

**Test.** `TestARecoveryNamesEveryNodeThatDidNotAnswer` in internal/tool/recovery, which failed before.

**Cost.** A learner that died long ago without leaving is named too.

**Attacked** at a30f388. In the first case the learner is named, both as silent and among the disks.
