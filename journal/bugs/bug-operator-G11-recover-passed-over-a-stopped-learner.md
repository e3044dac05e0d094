# operator-G11: `cairn recover` passed over a stopped learner that had the only copy

**Found by** an independent test of the operator's tools. The voters were lost in an outage, and the learner was stopped. It exited with 0, and a recovery kept 0 of 30 writes without naming it.

**Cause.** A node that was no voter recorded that it had left as soon as it had no leader, and a recovery took that to mean that it held nothing.

**Fix.** Without a leader, a node leaves only once its log is flushed or saved. A leader's dismissal is not enough for a recovery either, since that leader may be lost next.
So the record says where the disk ends, and a recovery asks for any node that has left with more than it keeps.

**Cost.** Such a stop waits for up to a `--lease`. A record has the optional field `holds`. No message and no rule of a takeover changes.

**Tests.** `TestALearnerThatHasLostItsLeaderLeavesOnlyOnceTheBucketHasItsLog` in test/sim, with two planted mistakes, the model test/model/leave, and two cases of `TestARecoveryNamesEveryNodeThatHasSavedNoCurrentLog` in internal/tool/recovery.
