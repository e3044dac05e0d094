# errands-6: `--switch` said to start over while the first run was still catching up

**Found by** an independent test of the operator's tools, with real processes. Nothing was lost.

**Cause.** The first run held in memory what etcd had compacted. The second watched etcd from the cluster's revision, and took the compaction for final.

**Fix.** It waits while the cluster's revision rises, and watches anew once that has reached the compaction.

**Cost.** Where no other run is at work, the error comes ten seconds later.

**Test.** `TestASwitchWaitsForAnotherRunThatHoldsWhatEtcdHasCompacted` in test/compat/migration.
