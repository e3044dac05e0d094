# queue-1: no write is confirmed for 5 s while the backlog holds only one (open)

**Found by** fresh seed 1200015810 of the simulation. Nothing is lost, and no answer is wrong.

**How it shows.** The leader is cut off from its voters, so each commit waits for the bucket. The backlog is 4 KiB, which one write fills. About one write a second is applied, and none is confirmed to its caller.

**Likely cause.** Writes wait for seconds, and their callers give up after between 50 ms and 8 s. These simulated writes do not tell the leader their deadlines, as a node's do, so the rare places go to callers that have gone or are about to.

**Tried.** To drop the leader's own cancelled writes from its line, and to keep its own writes out of the line while the backlog is full, as before [1060](../1060-one-fair-queue.md). With each the seed failed in the same way, about 6 s later. Neither was kept.

**A second look.** The seed no longer shows it, though nothing was mended. A story with that backlog, no voters and slow puts does: its longest gaps are 2.5 s with puts that are 150 ms slower, 3.3 s with 300, and over 5 s with 450.
Half of the places do go to the oldest writes, whose callers have gone. But to tell the leader the deadlines did not save the story at 450, where a commit itself probably takes most of a caller's 2 s.

**Left to try.** Count the time of a commit when the leader judges whether a write is late.

**Test.** `TestWritesAreConfirmedThoughTheBacklogHoldsOneAndCommitsWaitForTheBucket` in test/sim, with `-known`.
