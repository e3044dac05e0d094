# drills-1: a wrong clock lifted a `--for` limit for good

**Found by** an independent drill of the operator's tools, on v0.5.0.

**How it showed.** A limit was set for an hour. Seconds later a node whose clock was two hours ahead took the lead, and ended it.

**Cause.** A bound began and ended by each leader's own time of day. Each node also lifted a rate by its own.

**Fix.** Both ends go by the object store's clock, which every leader has already compared with its own. A leader that has yet to do so ends no bound, and one that sets a bound then goes by its own clock. A node lifts a rate by its own clock only while it has no leader or is read-only, and takes that back when it has one again. The cluster's clock, by which leases expire, was turned down: a node of v0.5.0 would take such an end for a time in 1970. A jump of the object store's own clock still moves the end, and a `file://` bucket has the clock of its machine.

**Test.** `TestABoundLastsItsTimeWhateverTheLeadersClocksShow` in internal/kv/store, which failed before the fix, and `TestANodeWhoseClockIsAheadKeepsALimitWhileItHasALeader` in internal/server/throttle.
