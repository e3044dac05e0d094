# known-N36: A follower in a long restore passes its bound on memory

**Open.** Found by seed 78003261 of the simulation. No fix has been tried.

**How it shows.** It holds 15,078 bytes of records, and has room for 14,824. Seed 410023901 fails in the same way, with 14,855.

**Cause.** Unknown.

**Test.** `TestAFollowerInALongRestoreKeepsWithinItsMemory` in test/sim is marked. It runs with `-known`, since a change to the protocol may reshuffle its seed.
