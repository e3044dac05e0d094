# rejoin-1: A halted node whose log lagged its head panicked

**Found by** seed 730001759 of `TestPutBackSeeds`. It was not run with real processes.

**How it showed.** A head was put back, and a node halted with four entries and a head that named five. It panicked when it read the head of a later leader.

**Cause.** `rejoinIfWhole`, which came with [N13's fix](bug-known-N13-a-rollback-with-the-records.md), asks for the last committed entry. `lastCommitted` looked the head's tip up in the log, which only its other callers are sure to hold.

**Fix.** It takes that position from the head.

**Test.** `TestAHaltedNodeWhoseLogLagsItsHeadMeetsALaterHead` in test/sim replays the seed, so a change to the simulation's draws could lose the case.
