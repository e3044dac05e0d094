# R1, P1: a node that was cut off goes on from a head that is put back

**How it showed.** A node was cut off, the others went on, and the last head that it knew was put back. It confirmed revisions a second time and answered
stale reads: as a leader that had just been cut off, as one that lost its voters before the bucket, and as a candidate that kept repeating its bid.
Even where it confirmed nothing, the head that it had put was in its record, and so no node served again when the newest head was back.

**Cause.** The records were read once, before the put. A put may land at any time, and afterwards the head alone committed and vouched.

**Fix.** A put that has landed stays in doubt until it has a witness from afterwards (`protocol/witness.go`). In a healthy cluster that is the voters' answer to a probe,
and without voters the lease. Otherwise it is a read of the records. A read of the head vouches only together with the records. A put that nothing backs
is repeated only just after such a read. The voters, and not only the winner, write their records as an epoch begins.

**What would not do.** Taking the head in and holding back only the answers is safe, but the head then gets into the node's record, its saved log and its disk,
and each of those stops the cluster for good. Our first form read the records after every bid, in two round trips, and waited half of the leader's own timeout
for the voters. The simulation showed each to be too slow where there are two voters.

**Tests.** The four stories in `test/sim/rollback_test.go` whose names end in `ThatIsPutBack`, with three planted mistakes. Each ends with the newest head put back and all nodes serving.
The original reproductions pass, in the simulation and with real processes, and the checker's `head-put-back-at-once` showed one history and full service with seeds 31007, 9104, 9112 and 9118. (Two of those runs showed P3.)

The older rule, that a leader which is cut off reads before it puts, is no longer what catches a rollback. It stays because it keeps an idle leader from emptying the voters
in an outage, and its planted mistake is now caught by the story of that.

**Cost.** One probe of the followers for each put of the head. A leader without a quorum reads the records for each put and each read of the head, until it has emptied the voters.
So does a winner without voters, once. An ordinary failover waits for nothing more, and makes two more puts of records.

**Seeds.** With this, K1, O3, R2 and R3, the 50,000 fresh seeds from 11,000,001 all passed. An earlier form failed three of the first 4,000, as told above.

**Attacked.** The records could only tell what had been written to them. A successor served before its record had landed. And a leader that confirmed writes through the bucket,
with or without voters in its head, wrote no record of them, so a node that was cut off took over from the older head. Stories showed each.

**Second fix** (`protocol/announce.go`). Nothing is confirmed on a head's word until a record tells of it, and a later read has shown the head in place. That holds for a win, a change of voters, and a head with entries
that the voters lack. Every winner also reads the records. To wait for the record alone is not enough: the old leader may have gone on just before it landed. To put the record beside the bid would not do,
because the record of a rival that lost and died looks the same. A record every few seconds, which we tried first, missed a leader that dies just after a write.
The tests are five more stories in `test/sim/rollback_test.go`, with five planted mistakes.
The 50,000 fresh seeds from 12,000,001 passed with it, and so did the three original reproductions with real processes.

**Its cost.** A failover takes one put and one read more. In the simulation, at 100 ms a request, the median gap after a kill went from about 100 to 330 ms, after a silent death from 370 to 540 ms,
and with 2 s puts from 3.6 to 6.2 s. A change of voters costs the same. **Without voters a write takes two puts in place of one,** as does a renewal of the lease, which then lapses now and then if puts take over 2.5 s.
The failover times in the README and in journal/runs/run-2027-01-05-against-etcd.md were measured before this.

Stories whose limits assumed the old count of requests were replaced. Five keep their limit for all but the announcement, which has one of its own (`expectFailover`). The one with a slow bucket allows a third put,
and that of two voters two announcements. `TestARollbackThatNobodyNoticesLosesNothingThatTheLogHolds` now puts the record back too, or the rollback would be noticed.

**What is left.** If the records are put back or destroyed with the head, no fix is possible: the bucket is then just as it would be had the others died at that head, and a node that is cut off must go on from that.
[The guide](../../docs/operate/recovery.md#what-cannot-be-noticed) lists these cases.

**The second fix, attacked.** Two things broke: [T1](bug-T1-two-winners-of-one-epoch.md), which was older, and [T2](bug-T2-two-puts-outlast-a-renewal.md). Otherwise the simulation, run with and without the fix, found no lost write or stale read.
It tried one node and three, with and without voters, puts of 2, 3 and 5 s, leases of 1 to 15 s, a kill, an outage just after a win, and a clean stop. It measured these further costs:

- Without voters the lease holds at puts of 2 s. At 5 s, writes are refused for about 40% of the time, and with a lease of 5 s and puts of 2 s for about 70%. Before, it was 0 and 3%. Keep the lease above six puts.
- Without voters, nothing is confirmed while the bucket refuses puts under `nodes/`. The cluster mends once it takes them.
- A clean stop without voters at puts of 2 s often outlasts its 20 s, as it did before.

The raised limits were read again. Each grew by the new requests at their slowest, and by no more. The worst gap went from 3.9 to 7.9 s with a slow bucket, and from 4.35 to 4.82 s with two voters.

**Three more stories** showed a record that hung and landed on a newer one, a record that could not be read, and nodes that stayed halted. The third fix, below, is for those.
Writing them showed [R8](bug-R8-a-record-hides-another.md) and [R9](bug-R9-no-quorum-and-a-slow-bucket.md).

**The last check** saw a leader that was cut off put the head once more, on the one that had been put back, 0.2 s before it halted (seed 270404). It confirmed nothing, and all served once the newest head was back.
That breaks the letter of promise 45, and no fix is possible: a put that is on its way lands if the head that it expects is there. `TestALeaderThatWasCutOffPutsNothingOnAHeadThatIsPutBack` is marked as expected to fail.

It also ran seed 31007 again, and **that failed**: a rival's ordinary bid was on its way, landed on the older head, and all three nodes stayed halted once the newest was back. Nothing wrong was confirmed.
The earlier pass of that seed was luck.

## The third fix

Each part has a story in `test/sim/rollback_test.go` or `branches_test.go` that failed without it, and a planted mistake. No format changed, and no round trip was added to a write or an ordinary failover.

| how it showed | fix | story |
|---|---|---|
| An old put of the leader's record landed on the one that told of a write, which was lost. | Records are put over the ETag that was known when they were made (`Archive.ReplaceNode`). | `…ThoughAnOldRecordLandsLate` |
| A winner gave up on a record after 3 s, or after an hour of waiting, and a write was lost. | It waits. A record is stale only if the head shows an hour of service since it was written (`ReadNodesBeyond`). | `…CannotBeRead`, `…CannotBeReadForHours` |
| A winner read the records before its own had landed. Meanwhile a rival served on an older head, the winner's head was put back over that, and it served too. | An announcement reads the records after the put, beside the head. | `TestAWinnerWhoseRecordIsSlow…` |
| A loser's bid landed on the older head, and only a recovery ended the halt. | A branch of which no record tells has confirmed nothing. So the halt ends when the first branch's leader is in the head again, and the records pass. | `…ThoughABidLandedOnTheOlderOne`, `…ThoughALosersBidLandedOnTheOlderOne`, and `TestNodesStayHalted…` for the other side |
| A bidder that was cut off led at once, and its record halted the others for good. | A bid that no quorum backs waits for the records, however quick it was. | `…ThoughACutOffBidderHeardOfItsWin` |
| A leader that had read of its successor in the records still put the head. | Nobody puts the head while a record tells of a later one. | `TestALeaderThatHasReadOfItsSuccessor…` |

**Its cost.**

- A recent record that the bucket refuses, while it serves other objects, stops a takeover until it is readable or deleted. It used to delay it by 3 s. The log names it. Damaged records are passed over as before.
  A new process cannot replace a record of its own name that it cannot read.
- A put of a record that follows one whose answer was lost takes a read and a second put. Of two that overlap one is sent again, so a bidder begins none while its bid is young.
- An announcement reads the records at the same time as the head, unless the leader serves and has heard a quorum within 500 ms. To read them then too broke the limit of the story with slow links to all followers. A bid that no quorum backs takes one read more.

**What we did not take.** Announcements as objects with the mark in their names would need neither conditions nor reads of single records. But each write without voters would leave one to delete,
and in a bucket that keeps versions those deletions slow the very listing that a takeover waits for.

**Stories that changed.** The two in which a late put overwrites a record now have it ignore its condition, as another process of that name would. In T1's the records are deleted, or the second winner would no longer lead.
The candidate that was cut off is now also required to put no head.

**Still open: a second winner that somebody has gone by.** If the bidder still had a quorum's word, or another node read its head before any record told of the first, then both branches are in records, saved logs and disks.
Nothing wrong is confirmed, and it takes a recovery: `TestNodesGoOnWhenTheNewestHeadIsBackThoughASecondWinnerHasLed`. We worked through a mark that says that its head was never announced, and did not build it.
A record is written *before* the announcement, so one that lacks the news proves nothing: only a winner that lives can disown its win. And its followers hold an opening entry with the other branch's epoch,
which could outrank a confirmed write in a later takeover unless each of them drops it. That risks lost data to save a recovery.
Since [R10](bug-R10-a-third-bid.md) there is no such entry, and the story still fails. The winner and its followers would each have to take the head back out of their record, their saved log and their disk,
and a winner that has died could not. That was not built either.

**Narrowed, and open: one node that stays halted.** A tester of this fix found it with real processes, in three runs of nine. A node that saw a second branch resumed only for a head of a leader that it knew of then.
If the first branch had a takeover of which it had not heard, it stayed halted while the others serve, until it is restarted: `TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneHadNotHeardOfItsEpoch`.
Counting leaders that it learns of later would count the second branch's too. A head that gives the very epoch which it saw to another holder cannot follow from that one, and now ends the halt if it passes every mark and a fresh read of the records.
That story passes, and has a planted mistake. It costs nothing, and was not run again with real processes. A mark cannot tell whose a later epoch is, and a mistake there joins two histories, so that case is left:
`TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneSeesOnlyALaterEpoch`.

**Still open: a put on the older head.** We checked the argument above, and it holds. The leader of seed 270404 had read the records just before it put, and the successor's had not landed. The bucket was then exactly
as if the successor's bid had never landed, and in that case the leader must go on. No read closes the time between itself and the put's landing, and the put's condition cannot tell a head from its copy.
A leader that has been cut off for a second already reads before it puts. In a rerun of seed 31007 one put *after* it had been sent the successor's record, which led to the table's last row.

**Suspected, from reading.** A second winner that leads at once, within 500 ms of a quorum's word, has an opening entry in the first winner's epoch. If it inherited a longer tail, dies, and a third bid follows
before any voter of the first has read the head, that log could outrank the first's unflushed writes. That was real, and is mended: [R10](bug-R10-a-third-bid.md). And a leader that has heard a quorum within 500 ms would miss a rival
that won and announced itself on an older head in that time, if its own head were put back again during one read.

`cairn recover` did rank logs in that way: [F42](bug-F42-a-recovery-kept-an-opening-entry.md).

**The third fix, attacked** with real processes, in a search that is not kept. In 360 runs under light load, nodes were paused and cut off, and their puts and reads held up. In 329 an older head was then put back,
often the one that a held bid expected. No read was stale, and no write that was looked for afterwards was lost: 12 runs ended before that check. In 11 the nodes stayed halted with the newest head back, until a recovery.
Beside the node that stays halted, the tester found [F1](bug-F1-replaced-under-its-own-name.md). A second reader found the changed stories and planted mistakes as strict as before.

The checker's *head-put-back-at-once* failed with seed 880101, and **the fault was the checker's.** A hedged copy of the winner's own bid landed on the older head, and so restored the newest.
The cluster rightly went on, and rightly halted when the checker put its saved head back 17 s later.
The checker now counts how often the bucket has taken each head. If the very bytes that it took away land again, it puts the older head back once more, and judges all from there.
That one put is no longer held against a node, and any other is, as before: `TestAHeadIsPutBackAgainOnlyIfACopyOfTheNewestHasLandedOnIt` in test/promises/cluster.
Seed 880101 then passed, though no copy landed. With a proxy that sent each head again after 280 ms, copies did land with seeds 880101 and 880103, and both passed. The old checker failed the first and did not finish the second in 170 s.

A second reader found that change as strict in what it asks of the nodes. It excuses more than one put, though: all up to the moment that the older head is put back again, such as the next renewal. Those rest on the newest head, since
a copy lands only if no other put has. Seed 880101 met such a copy again, and passed.

**Attacked** at dad9ca1, for the node that stays halted, with real processes. A learner that had not heard of a takeover saw a loser's bid in the head, and the newest head was then put back.
At 785a99f it stayed halted in three runs of three. Now it served again in all three, with the confirmed write. A second reader found the story's steps and limits unchanged. Three branches at once were not tried.
