# 440: A takeover in two trips to the bucket, and why not in one

**The problem.** Since [R1](bugs/bug-R1-a-head-that-is-put-back.md) a winner bids, puts its record, and then reads all the records and the head. After a silent death a trial put comes first.
Only the bid was hedged, and each read waited for the slowest of five requests. A kill stopped writes for 0.7 s, where it had been 0.1.

## The floor

If the head can be put back, three things must happen before a winner serves.

1. Its bid lands.
2. Something other than the head tells of the win, for a rival that comes later.
3. It reads what earlier rivals have told. That read must follow a put of its own, or the two can miss each other.

The third makes two trips. The second makes two *puts*, unless what goes up beside the bid can stand for the win. It cannot: a bidder that lost and died leaves the same object, and a leader
that finds it must either stop for good or risk two histories. At 50 to 300 ms a request, the floor is 100 ms. The slower of two requests, each the fastest of `n` copies, takes 139 ms for 3 copies, 111 for 5 and 91 for 8.

## Options

| | trips | why not |
|---|---|---|
| Read the records beside the bid | 1 | The model finds two histories. |
| A twin of the head, or one shared record, put beside the bid | 1 | Two objects that are put back then fool a leader, where it takes three today. It also has the dead loser's problem. |
| A record beside the bid that stands for the win, and then a read | 2, with one put | A leader that passes over it answers a stale read in the model. One that obeys it is stopped by a dead loser. Seals could clear that only while the voters are unchanged, so each change of voters would need an announcement before it too, and every restart would have to carry the record on. Worked through, and not built. |
| In a hand-over, go by the word of all the voters | 1 | No rival can exist. But if all die before the record lands and the head is put back, their disks are refused as another bucket's, with advice to empty them. Not built. |
| **A notice beside the bid; then the record beside the read** | 2 | Built. |

The notice is only the put that the read must follow. Whoever finds one waits 562 ms and reads again, and a winner goes by its early read only if its record lands within 500 ms.
So a dead loser costs half a second, and never stops anyone. This adds a reliance on clocks' rates, which the lease has already. [notice.go](../internal/replication/protocol/notice.go) has the rules.

A quicker winner also confirms sooner. If the head is put back between its bid and its first write, it now serves until its next flush, as it would have if that had come a trip later. Its record stops all others, and its log is saved.

## What each change gains

The median of the longest gap between confirmed writes after a kill: `bench failover --scale 0.01 --rate 500`, 15 to 30 kills for each row. The machine's load was 60 to 170 on 32 cores. Each row adds one change.

| | ms | gain |
|---|---|---|
| v0.2.0 (three runs: 662, 754, 739) | 739 | |
| [only changed records are read](441-records-by-their-etags.md) | 668 | within the noise |
| every request hedged threefold | 452 | 216 |
| notices | 384 | 68 |
| fivefold; a quorum outvotes a loser's notice; no second bidder while the first bids again (258, 283, 266) | 266 | 118 |
| eightfold | 234 | 32 |

The emulator draws each latency independently. On a real store, copies will gain less, and concurrent conditional puts of one object were not tried there. Eightfold hedging costs about 35 requests for a takeover.

## Results

The same gap, in ms, as the median and the worst of all rounds of three runs. v0.2.0 alternated with the fivefold build, and the final one ran afterwards. The last two rows are one client's, with no other load.

| | v0.2.0 | now | goal |
|---|---|---|---|
| killed | 730; 1,054 | 236; 449 | 250 |
| paused | 989; 1,369 | 488; 702 | 500 |
| killed while puts take 2 s | 4,407; 5,935 | 3,172; 3,687 | 2,500 |
| paused, through the proxy; no call failed | 1,027; 1,616 | 511; 633 | 500 |
| stopped, as in a rolling restart | 702; 1,263 | 220; 397 | 200 |

The median p99 to the last watcher went from 754 to 224 ms after a kill, and from 4.6 to 3.5 s with slow puts. For clients that talk to a paused leader itself it stays 3.1 s, which their own timeouts set.
In the simulation, at 100 ms a request, the fivefold build took the median gap from 335 to 221 ms after a kill, from 579 to 439 after a pause, and from 309 to 194 in a rolling restart.

**With slow puts it is still two puts in a row.** The emulator applies a put after half of its latency, and a winner now reads its record to see that it has landed, as it already did with its bid.
A store that applied each put just before it answered would take over 4 s.

## What went wrong on the way

- At first a winner waited out the notice of any rival, so a bid that hung cost it 640 ms. Two older stories showed that. Hence the rule that a quorum outvotes a notice.
- With slow puts a notice that waited behind a routine put held up the record of the win, for up to 5.1 s in all, which was worse than before. A notice that cannot go at once is now dropped.
- A routine put of a record delayed the next trial by up to 500 ms. Only a trial does so now.
- The voters' records changed just as the winner listed them. They now wait 100 ms.
- A leader that had merely heard a quorum read only the head to announce a put. Beside an early read that is unsafe, as the model shows. It now needs the quorum's word from after the put.
- The model's first form did not finish in ten minutes. Forgetting dead state brought it to 2.4 million states in three searches. It catches its ten planted mistakes. It has no logs, and puts no records back.

## Other stalls

- **L5** is mended as its page proposed: a request for a seal repeats when its receiver lost the leader.
- **F33.** `TestSlowLinksToAllFollowersDeposeNobody` failed with a pause of 1.04 s, which was three commits of four trips each. While voters lag but answer, the announcement's read now does for the witness too.
  The worst pause of its ten seeds is 0.6 s. The cost: if such answers were held up across a takeover and the head is put back, it takes a recovery, where putting the newest back would have done. The long story now passes too, but by 36 ms, so it stays marked.
- **R12's** story passes, mostly because the simulation read the records one after another. It fails with slower replies, so that is the marked test now. Two stories gained slower paces, and one a later read, so that their planted mistakes are still caught.
- **F104's** seed no longer shows it, but other dice with its plan did once in 890 runs. It is now a story. **F122's** seed is hidden too, and 166 others did not show it. Nothing here mends it.
- **C3** stays for two voters, and for a leader that dies during a put of the head. Its successor cannot know that head's ETag without a read.
- **Untouched:** R1's three, F5, F96, F101, K1 and J26.
- R1's extra put can carry unconfirmed entries. No member shows them, but a read-only node that had missed the takeover did after a lease. It now reads the records first. `cairn restore` of such a head only warns.
