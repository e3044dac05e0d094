# queue-1: no write is confirmed for 5 s while the backlog holds only one (open)

**Found by** fresh seed 1200015810 of the simulation. Nothing is lost, and no answer is wrong.

**How it shows.** The leader is cut off from its voters, so each commit waits for the bucket. The backlog is 4 KiB, which one write fills. About one write a second is applied, and none is confirmed to its caller.

**Likely cause.** Writes wait for seconds, and their callers give up after between 50 ms and 8 s. These simulated writes do not tell the leader their deadlines, as a node's do, so the rare places go to callers that have gone or are about to.

**Tried.** To drop the leader's own cancelled writes from its line, and to keep its own writes out of the line while the backlog is full, as before [1060](../1060-one-fair-queue.md). With each the seed failed in the same way, about 6 s later. Neither was kept.

**Left to try.** Give the simulated writes their deadlines, and have a follower tell the leader of a write that is cancelled.

**Test.** `TestWritesAreConfirmedThoughTheBacklogHoldsOneAndCommitsWaitForTheBucket` in test/sim, with `-known`.
