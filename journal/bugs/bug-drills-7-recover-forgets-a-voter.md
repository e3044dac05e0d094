# drills-7: with the head lost, `cairn recover` forgot a voter whose record was damaged or deleted

**Found by** an independent test of the operator's tools.

**How it showed.** The head was deleted, and one voter's record had a bad bit or was gone. The leader was given up, that voter was down with a sound disk, and the third lacked the last write. The command did not ask for the voter, and the confirmed write was lost. With only one node unheard, it would not have waited for the outage lease either.

**Cause.** Without a head, the nodes were those with a readable record or a saved log, and the last holder.

**Fix.** Every listed record counts, and every mark names the voters. [Page 1400](../1400-a-mark-names-the-voters.md) has the rule, the options and the cost.

**Tests.** `TestARebuildAsksForEveryVoterWhateverHasBecomeOfTheRecords` keeps, deletes, damages or puts back each of three records in every combination, and also checks that the command would wait for the quorum. `TestARecoveryAsksForALearnerWhoseRecordIsDamaged` has a sound head. Both fail without the fix.
