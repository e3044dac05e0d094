# R8: one record hid another that told of a rollback

**How it showed.** In the simulation. A leader that is cut off from its voters confirms a write through the bucket, and dies. The head is put back by that one put. The others take over from it
and serve, so the write is lost and its revision is used again. Every record is sound and can be read.

**Cause.** `learnNode` kept only the mark with the highest counter, and of two equal ones the first. The winner's bid has the counter of the head that was lost, and a voter writes that
into its record as the epoch begins. If its name sorts before the old leader's, its mark hides the one that tells of the rollback.

**Fix.** Of two marks with one counter, a node keeps the one that its head fails. The winner on the second branch puts nothing more until it has read the records.

**Test.** `TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughItsLeaderIsLastByName` in `test/sim`, which failed before, and a planted mistake.

**Cost.** None.

**Attacked** by reading, which found no false halt, and one suspicion: that a second bid hides the mark again. Two stories showed it, each with a lost write.

- The first winner dies, the second bid has a higher counter, and a voter's record of it displaced the mark (`TestNobodyTakesOverFromAHeadThatIsPutBackThoughASecondBidFollowsTheFirst`).
- If the lost put only changed the voters, the second bid *passed* its mark: counter and epoch were higher, and the tip was the same (`…ByAChangeOfVotersThoughASecondBidFollows`).

**Second fix.** A node keeps the newest mark of each leader, for as long as its own head fails it (`head.Marks`). And a bid raises both counter and epoch, so their difference counts the leaders' own puts:
a head with fewer of those than a mark fails it. Each has a planted mistake. It costs nothing.
