# waits-2: a `Lock` or a `Campaign` whose lease had ended went on waiting

**Found by** a reading of the code, and then run with real processes.

**How it showed.** A candidate's lease of 2 s expired behind a winner that stayed. The call was still waiting when its caller gave up after 9 s. It would have failed only when the winner left, so a standby would learn that it was none just when it was needed.
A lease that had ended before the call was refused at once.

**Cause.** A waiter watched only the key ahead of it.

**Fix.** It watches its own key too.

**Cost.** A waiter counts as two watches. By default a node has twice as many of those as of calls.

**Test.** `TestAWaiterIsToldThatItsLeaseHasEndedThoughTheHolderStays` in internal/server/etcdapi failed before.
