# R8: one record hid another that told of a rollback

**How it showed.** In the simulation. A leader that is cut off from its voters confirms a write through the bucket, and dies. The head is put back by that one put. The others take over from it
and serve, so the write is lost and its revision is used again. Every record is sound and can be read.

**Cause.** `learnNode` kept only the mark with the highest counter, and of two equal ones the first. The winner's bid has the counter of the head that was lost, and a voter writes that
into its record as the epoch begins. If its name sorts before the old leader's, its mark hides the one that tells of the rollback.

**Fix.** Of two marks with one counter, a node keeps the one that its head fails. The winner on the second branch puts nothing more until it has read the records.

**Test.** `TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughItsLeaderIsLastByName` in `test/sim`, which failed before, and a planted mistake.

**Cost.** None.

**Attacked** by reading, which found no false halt, and one suspicion that has not been run. If that winner dies first, a second bid has a higher counter, and a voter's record of it would hide the mark again.
That probably takes five voters. Left to try: keeping a mark that the head fails, whatever its counter.
