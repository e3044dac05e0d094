# guards-T6: reads in transactions all passed a rate together

**Found by** an independent test of the guards, on v0.5.0.

**How it showed.** Behind a pause of the leader, 300 reads of 100 kB were served at once under a limit of 100 kB a second. That shut the other readers out for five minutes.

**Cause.** A read looked at the rate before its trip to the leader, and paid after it.

**Fix.** It looks again as it pays, in one step. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestReadsThatAreUnderWayTogetherDoNotPassARateTogether` in internal/server/etcdapi tries eight kinds of read. Six failed before the fix.
