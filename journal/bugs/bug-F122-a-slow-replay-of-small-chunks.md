Closed by [582](../582-the-stalls-that-a-takeover-reaches.md): no real node does this.

# F122: A node that replayed many small chunks was not ready in time

**Found by** seed 76000528 of the simulation, one of 100,000. It fails at 2b1ef41 too, and was not seen with real processes.

**How it shows.** A learner was killed, and restored from 553 chunks of 4 KiB with no snapshot after them, at 150 ms a request. It had read 542 in 41 s when the simulation's minute for mending ran out. The other three nodes served. Nothing was lost or wrong.

**Cause.** It read about 13 chunks a second, which is two at a time. That is the least that the simulation draws for a restore, so the limit may be what is wrong. That was not shown, and the limit is unchanged.

**Why it is open.** It was found too late, and no fix was tried.

**Test.** `TestANodeThatReplaysManySmallChunksIsReadyWithinAMinute` in test/sim, marked, runs that seed.
