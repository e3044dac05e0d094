# known-N36: A follower in a long restore passed its bound on memory

Found by seeds 78003261 and 410023901 of the simulation.

**How it showed.** It held 15,078 bytes of records, and had room for 14,824. The excess was small only because the check stops the run.

**Cause.** A restoring node keeps the writes that arrive meanwhile, and moves them to its disk as they grow. With no quota on memory it never did, and the seeds' nodes have none.
A real node has one, so the seeds ran a path that was unbounded, and never the shipped one.

**Fix.** Without a quota they go to the disk too. We first also dropped them if the disk failed, as under a quota. A node with a slow link and such a disk then never caught up.

**Test.** `TestAFollowerInALongRestoreKeepsWithinItsMemory` in test/sim is now a story, since the seeds had been reshuffled. It catches the exception as a planted mistake.
