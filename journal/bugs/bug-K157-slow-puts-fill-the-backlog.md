# K157: slow puts fill the backlog at ten times the load

**Found by** the last run on nine machines.

**How it showed.** With puts of 2 s the backlog was full after 17 s. After the leader was killed, writes waited 22 s at the median.

**Cause, fix, options and wrong guesses** are in [1540](../1540-a-bucket-that-takes-seconds.md).

**Tests.** `TestHeavyWritesOutlastSlowPutsAndAKilledLeader` and `TestADrainOfHeavyWritesLeavesThemRoomOnTheLink` in `test/sim`, with three planted mistakes.
`TestOneDeputyTakesEveryChunkOfHeavyWritesToASlowBucket` and `TestADeputyUploadsFromItsSpillWhatHasLeftItsLog` in package `deputy`, and `TestCallsThatEndTheirTurnsHoldUpNoOthers` in `transport`.

**Cost.** Behind a slow bucket more confirmed writes may be only in the voters' logs, where they used to be in the spill or to wait. A drain of over 32 MiB a second of writes takes longer on a link that could have carried it.
A deputy whose put hangs is given 5 s and not 3, but the leader still sends its own copy of the oldest chunk after 3.
