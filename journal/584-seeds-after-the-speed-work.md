# The seeds after the speed work

Fresh seeds for the takeover's early read and shorter timeout, the winner that has followed another, the drain's pace, the paged log and the lone node. 2027-01-08.
All ran with the [mended measure of memory](583-five-mistakes-that-went-uncaught.md). Each range starts at 7,000,000.

| commit | seeds | outcome |
|---|---|---|
| f26aa8ba | 5,000 of `TestSeeds`, 1,000 of `TestAloneSeeds` | **Seeds 7002170 and 7002970 failed**, and the run was stopped. |
| 46b93ebb | 50,000 of `TestSeeds`, and 10,000 each of `TestAloneSeeds`, `TestZonedSeeds` and `TestPutBackSeeds` | Passed. |
| 806949fa | all of `test/sim` and `test/model`, with the usual seeds from 1 and every mistake | Passed. |

## A restarted node crashed

A follower may forward a write in the moment before it learns that the leader has restarted. The new process has no state until it has restored, and should answer that it is busy.
From 147112bb it first looked the write's keys up in that state, to warm the processor's cache, and panicked. No write was lost, and no release has the bug.

46b93ebb skips the look-up while there is no state. `TestAWriteForTheLastProcessReachesANodeThatHasNoStateYet` scripts the race, which the 10,000 usual seeds had missed, and the bug is among the mistakes.
