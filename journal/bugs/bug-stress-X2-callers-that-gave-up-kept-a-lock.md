# stress-X2: callers that gave up stayed in the queue, and then held the lock

**Found by** an independent test of the system at its limits, with real processes.

**How it showed.** Writes stalled for five seconds while 50 waiters gave up. All kept their keys, and nobody could take the locks.

**Cause.** A withdrawal was tried once, for three seconds, and could be refused at the gate. A put whose outcome was unknown was never withdrawn.

**Fix.** The node goes on until the cluster has decided, and calls off a put that is in doubt: see [1380](../1380-one-guard-for-a-place.md).

**Tests.** `TestACallerThatGivesUpDuringAStallLeavesTheQueueAfterIt` in internal/server/etcdapi. Before, the node never tried again, and the test timed out.

**Cost.** A goroutine for each withdrawal, while writes are stalled.
