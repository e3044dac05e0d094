# R8: one record hid another that told of a rollback (open)

**How it shows.** In the simulation. A leader that is cut off from its voters confirms a write through the bucket, and dies. The head is put back by that one put. The others take over from it
and serve, so the write is lost and its revision is used again. Every record is sound and can be read.

**Cause.** `learnNode` keeps only the mark with the highest counter, and of two equal ones the first. The winner's bid has the counter of the head that was lost, and a voter writes that
into its record as the epoch begins. If its name sorts before the old leader's, its mark hides the one that tells of the rollback.

**What was tried.** Preferring, of two marks with one counter, the one that the head fails. The test passes with that. It has had no fresh seeds, and is not in the tree.

**Test.** `TestNobodyTakesOverFromAHeadThatIsPutBackByOnePutThoughItsLeaderIsLastByName` in `test/sim`, marked as expected to fail.
