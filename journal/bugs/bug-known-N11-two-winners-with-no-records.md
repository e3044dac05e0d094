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

## Tried again

| idea | why it fails |
|---|---|
| A voter seals for only one bidder in each epoch, as in Raft | The first winner then takes a higher epoch. The late bid still lands on the head that is put back, and its sender still hears nobody. |
| A winner must hear a quorum after its bid has landed | It moves the loss: that winner can be cut off just afterwards, which is [N13](bug-known-N13-a-rollback-with-the-records.md). And a cluster that loses two of three nodes, one after the other, would stop with a live node and a sound bucket, against promise 35. |
| An object for each epoch, put before its winner serves | It would help where the head and the records are put back and later objects are left, in the second before the first winner's first chunk. It was not built, and that case is an open bug, as in N13. |

## Why no program can notice

**The claim.** If *everything* that the first winner and its follower wrote to the bucket is undone, and they fail, no program that replaces a lost leader and keeps promise 35 avoids the loss.
[N13](bug-known-N13-a-rollback-with-the-records.md#why-no-program-can-notice) says what a process can see.

**The two runs.** A leads, and B and C vote. A stalls. B does all that the program asks of a successor, up to the last request or message after which it would confirm writes without hearing any other node again.
Such a point exists, since by promise 35 a leader whose peers die goes on. In Cairn it is when B sends its bid. Call that time 0. From then on B is cut off from A and C, and its requests to the bucket are held up until time T.

1. A and C die at time 0. Nothing changes the bucket before T.
2. A wakes. A and C are a quorum and reach the bucket, so one of them must take over and confirm a write W. Then both die. Before T the bucket is put back to what it was at time 0.

B gets no input between 0 and T in either run, and its requests then meet the same bucket. So it does the same in both. In run 1 it confirms writes, by the choice of time 0. So in run 2 it does too, on a history that lacks W.
A program that puts time 0 later only makes this N13.

**What the operator must avoid.** The same as for N13: never put the prefix back or delete objects in it while a node may run, and remember that a request of a node can land many seconds after it was sent.

## Second reading

**The proof stands.** It has N13's scope, and the same limit: old bytes that are put again are not covered.
