# heads-2: A standby that was stopped after its leader had died exited with 1

**Found by** an independent test of [disks-5's fix](bug-disks-5-a-node-left-and-was-then-counted.md), which caused it.

**How it showed.** With `--replicas 1` it waited 21 s, and said that it was waiting for a lease to run out that had long done so. Nothing was lost.

**Cause.** It waited for the bucket to have its last entries. Without voters no log is saved, and a stopping node took over only if it was a voter or the holder. So nothing could end the wait.

**Fix.** Such a node now takes over, flushes and releases, as the last node does. With real processes that took 17 of its 20 s, which leaves no room for a slow bucket.
So it also leaves at once where no put can make it a voter: the holder is plainly gone, and the head and the node both have one replica.

**Cost.** After a silent death the stop waits out the lease. With a `--lease` over about 17 s it then still exits with 1, and the lease that it names is indeed running.

**Tests.** `TestAStandbyLeavesAtOnceAfterItsLeaderIsKilled` and `TestAStandbyTakesOverInOrderToLeaveAfterItsLeaderFallsSilent` in test/sim, each with a planted mistake.
