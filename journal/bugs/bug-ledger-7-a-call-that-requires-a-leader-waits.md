# ledger-7: a call that requires a leader waited up to 20 s without one

**Found by** an independent check of the promises, with real processes.

**How it showed.** A leader died, and was not replaced. A read that came 0.2 s later failed after 7 s, and a put after 20 s, where 3 s are promised.

**Cause.** Only streams went on looking for the loss of the leader. Other calls looked once, as they were admitted.

**Fix.** They stop waiting then too. A read, or a write that no leader has had, gets `no leader`. A write that may be applied gets `request timed out`. A `Lock` or a `Campaign` keeps its place, as in etcd.

**Cost.** Such a call takes two goroutines, where it mostly took none. That was not timed. A failover of over 3 s fails those that it used to delay.

**Test.** `TestACallThatRequiresALeaderStopsWaitingOnceThereIsNone` in internal/server/etcdapi failed before.
