# clients-E9: a `Campaign` with a request id failed at a failover, if it had waited for eleven minutes

**Found by** an independent test of the clients, with real processes.

**Cause.** Its repeat began with a put under the id, which had been forgotten.

**Fix.** Such a copy goes on with the place that its lease has, if that was put after the id's revision. It writes nothing, so a late copy still takes no place.

**Cost.** A copy that is over ten minutes late may wait on the place of a later call with its lease, and be told truly that the lease holds the lock.

**Test.** `TestALockThatHasWaitedForLongerThanItsIDIsRememberedKeepsItsPlace` in internal/server/etcdapi failed before.
