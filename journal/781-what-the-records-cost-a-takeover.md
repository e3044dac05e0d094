# 781: What the nodes' records cost a takeover

Decision: nobody changes a record while a winner lists them, and no read is spent on a put that lost to its own copy. 2027-01-08. Stands.

## The second that fifteen nodes took

[On separate machines](646-ten-times-in-three-zones.md#what-is-left) a winner served 0.86 s after it had the lease. We guessed that it read every node's record. It did, but because of the benchmark:
`bench spread` asked its four emulators one after another, and dropped the ETags from the listing. One machine shows it, so we borrowed none.
Fifteen nodes in three zones took 100 writes a second, behind four emulators, and the leader was killed ten times. The runs followed one another, on a machine with a load of 50 to 80.

| ms: median; worst | from the win to serving | gap between writes |
|---|---|---|
| before | 809; 1,037 | 961; 1,150 |
| `spread` lists the records in one request, with ETags | 259; 301 | 368; 604 |
| and the other nodes leave their records alone | 128; 181 | 240; 328 |

The last row is the product's share. Every node petitioned the moment that it lost the leader, so the winner found a dozen changed records, and waited for the slowest read.
It was measured with a wait of 300 ms before a petition. **Busy nodes on separate machines were not timed again.**

## Three stories that were marginal

Each passed its ten seeds, and failed within sixty. We told them with hundreds, and traced each request. No limit changed.

| story | cause | change | gain |
|---|---|---|---|
| a bucket that allows 3 reads a second | The dead leader's last record was unknown. Each new listing took the read that the record needed. | A refused record is tried again after 125 ms, with no new listing. Petitions wait, and so do the voters' records. | 10 of 600 over a second; then none, and 884 ms at worst |
| the same | Copies of the bid and of the notice lost to their own kind, and each loss set off reads. | Those reads wait 100 and 125 ms for the winning copy's answer. | median 535 to 225 ms; worst 884 to 529 |
| a handover | A refresh of the successor's record kept it from giving notice. It then waited for a listing that could announce nothing. | The announcement does not wait for that listing. | worst 453 ms; 408 with the records left alone; then 343 of 150 |
| a zone's inlet is cut | The inlet lost a commit, and only the next entry started the clock that finds a failed relay. | If the writes pause for 5 ms, the commit is sent again directly. | up to 50 ms. It costs a small message for each write and relayed node, at low rates only. |

The new dice then showed two more.

- A kill during a put of the head took 364 ms for a limit of 350. The voters read that head every 100 ms. They now begin at 25 ms and slow down: 321 ms at worst, of 200.
- A leader without its quorum, whose every request takes 5 s, missed its minute in 6 seeds of 1,000, and in 25 with [782](782-two-stalls-narrowed.md)'s read. Looking for its own slow record left 1.
  Hedging the read that ends its doubt left none, and the median fell from 40 to 33 s. That hedge had gained nothing by itself.

## Kills, with real processes

`bench failover --scale 0.01 --tasks 4 --rate 300 --rounds 40`, both builds side by side, at a load of 60 to 80. The figures are the longest gap between writes, in ms.

| median; worst | before | now |
|---|---|---|
| killed | 229; 411 | 228; 333 |
| killed while puts take 2 s | 2,736; 3,667 | 2,531; 3,429 |

The reads that look for a slow bid or record are now hedged. We did not time that apart from the rest. **The goal of 2.5 s is met by 19 kills of 40,** where it was by 6.
In most of the others the dead leader's own put has yet to land, and the first bid loses to it: see [581](581-what-is-left-of-a-failover.md#one-put).
A kill of 1.79 s had once been seen. None of these eighty came near it, and we don't know its cause.

## What failed

- Petitions first waited 300 ms. That is just when the second candidate bids, so its petition held up its notice. Three planted mistakes that went uncaught showed it.
- Only the last copy of a record's put to be answered was to read the record. But if answers take over 3 s the put is sent again before that, so no copy would ever be the last.
- Hedging the record of a leader without a quorum gained nothing.

## Tests that changed

- `TestTheSeedsReachTheSpill` wanted 2 of 100 seeds to fetch from a spill, and 33 of 800 do. So one change of the dice in twelve failed it. It asks the same shares of 400.
- `sentDirectly` compared the entries sent with those committed, so a burst in its last millisecond counted as sent twice. It compares them with those appended.
- Three planted mistakes now also remove a new rule that hides them: that an idle leader's heartbeats are relayed, that the head is put though a record tells of a later one,
  and that an heir which has lost its turn asks for the next at once.

## Seeds

Of 20,000 fresh ones, 78003261 failed. Over 20 s into a slow restore, and 30 s after the last takeover, a follower held 15,078 bytes where the model allows 14,824. We did not find out why.

Of 30,000 in which heads are put back, 78204300 failed. A node that halted a second time replaced the description of a log that it had saved. `SaveLog` looks for that object and then puts it with no condition, so two saves can overlap.
That put now has a condition (`TestOfTwoSavesOfALogThatOverlapTheFirstStays`). Both seeds pass on the build before, which draws other dice. Neither showed a lost write or a wrong answer.
