# known-N37: A backlog was still on the disks a minute after the faults had ended

Found by seed 98037833 of the simulation.

**How it showed.** The uploads only kept pace with the writes. We first blamed the pace of the drain, but no chunk ever waited for that.

**Cause.** While spilled chunks wait to go up, the leader spills newer entries too. It judged that in the very step in which a chunk had been written, before that chunk could be sent.
So each chunk called for the next. With a disk no faster than the writes, every entry went by way of it for good, and `/readyz` would have stayed failing.

**Fix.** The newest chunk does not count as waiting (`planSpill`).

**Test.** `TestABacklogDrainsThoughTheDisksOnlyKeepPaceWithTheWrites` in test/sim is a story, since the seed had been reshuffled. It catches the old rule as a planted mistake.
