# core-5: after a new password, the 64th request on a stream ended its watches

**Found by** an independent test of the core, with real processes.

**Cause.** The guard let a watch outlive its password, and the check of every 64th request did not.

**Fix.** Both go by the same caller, and [a new password ends the stream at once](bug-weakened-37-a-watch-outlives-its-password.md). That page has the cost and the test. The first script expects the watch to go on, so it does not foresee this.
