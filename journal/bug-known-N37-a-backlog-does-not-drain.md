# known-N37: A backlog is still on the disks a minute after the faults end

**Open.** Found by seed 98037833 of the simulation. No fix has been tried.

**How it shows.** The uploads only keep pace with the writes.

**Cause.** Unknown.

**Test.** `TestABacklogDrainsThoughUploadsOnlyKeepPaceWithTheWrites` in test/sim is marked. It runs with `-known`, since a change to the protocol may reshuffle its seed.
