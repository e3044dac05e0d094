# known-N11: Two winners of one epoch both lead if the records are deleted with the head

**Fixed from the first flush on, and open before it.** **Found by** a reading of [R10](bug-R10-a-third-bid.md), [F42](bug-F42-a-recovery-kept-an-opening-entry.md) and F6, and shown in the simulation.

**How it shows.** A winner confirms writes, and dies with its follower. The head is put back, their records are deleted, and a rival's bid that was on its way lands. The rival confirms other writes at the same revisions.

**The two runs.** In the other, the first bid never landed, and both nodes died. Until the first winner has flushed, the bucket is the same in both, and the rival must go on.

**A second reader** found that this holds only until the first winner's first flush. Its chunks are a trace, and a look before serving would prevent the second history. This page had weighed only a look afterwards.

**Fix.** [N13](bug-known-N13-a-rollback-with-the-records.md)'s, which has the cost. A winner that has made no entry knows that an entry of its epoch is another's.
To halt is not enough: to any later bidder, that chunk is one which the head's holder did not live to name. So the second winner's record tells of the entry, and stops them too.

**A third reading** took the case in which the second winner dies before it has looked and told. In the other run it made that chunk itself, so nobody may halt.
But the two runs need not be told apart: to inherit the chunk is right in both. The next winner now does, and `TestASecondWinnersSuccessorInheritsTheFirstOnesChunks` shows it.

**Still open.** The first winner's writes that are in no chunk. That reading did not refute the two runs. A chunk or an index with only inherited entries is no trace, since an interrupted recovery leaves the same.

**Tests.** `TestASecondWinnerConfirmsNothingThoughTheFirstOnesRecordsAreDeleted` and `TestNobodyTakesOverFromASecondWinnerThatHasFoundTheFirstOnesChunk` in test/sim, each with a planted mistake, and a model in test/model/putback.
`TestASecondWinnerConfirmsNothingThoughTheFirstHasLeftNoChunk` is marked.
