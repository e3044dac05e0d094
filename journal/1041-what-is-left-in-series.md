# What a takeover still does in series

Decision: a takeover keeps its two trips to the bucket. Where a name takes one write a second it gives no notice, and makes three short ones. 2027-01-10.

## The count

The goals were a p99 of 0.15 s across a kill, 0.3 s across a silent leader, a gap of 0.45 s with every request at 175 ms, and 2.5 s with puts of 2 s.
We traced each request of a takeover in the simulation, with the emulator's latencies put into it. These are the gaps between writes in ms, for 60 seeds each, with no load on any processor.

| the leader | requests take | least | median | nine in ten | worst |
|---|---|---|---|---|---|
| is killed | 50 to 300 ms | 131 | 173 | 251 | 284 |
| is killed | 175 ms | 357 | 362 | 535 | 542 |
| is killed | puts 2 s | 2,194 | 2,522 | 3,205 | 3,454 |
| falls silent | 50 to 300 ms | 325 | 366 | 425 | 465 |
| falls silent | 175 ms | 596 | 602 | 614 | 780 |

So the usual takeover is two trips and under 15 ms, [the dismissal](1040-a-caretaker-for-reads.md) included, and [440](440-a-takeover-in-two-trips.md) shows why one trip cannot do.
**The first two goals lie below that floor,** which is 173 ms after a kill, and 200 ms more after a silence. A third trip came in a quarter of the kills, for two reasons.

- The leader's put of the head was on its way, so the first bid lost and the new ETag had to be read. That is one kill in six, and one in two with slow puts.
- The leader's put of its *record* was on its way, so the winner had to read that record. A young process writes its record every few seconds, and an old one every minute. So a benchmark that kills each new leader meets this far more often than a cluster does.

| option | gain | verdict |
|---|---|---|
| Eight copies of the look for later chunks, in place of four | 174 to 166 ms in the median of 80 | Dropped. It gains only where each request draws its own latency, and takes reads from a bucket that throttles. |
| Bid over the head that the leader was putting, whose ETag is its MD5 | the third trip, on S3 without KMS | Not built. A bid would rest on a head that may never land, which marks, notices and the rule of one put in doubt all exclude. |
| List the records beside the bid too | the second reason | Not built, since it would mostly help the benchmark. |
| Keep connections to the bucket open on each follower | 5 to 30 ms in the profile `s3`, which only assumes that figure | Not built, for the cost that [956](956-no-single-request-or-path.md) gives. Connections that are opened without a request would be free, but the emulator charges for a connection at its first request, so we could not have shown a gain. |

## One write a second to a name

On GCS and R2 a failover took 1.5 s. The bid must wait out the second after the leader's last put, which is half a second on average. But the notice and the record of the win share a name, which cost another.
And eight copies of a bid that were all throttled counted as eight failures, so the next went half a second later.

A leader that is throttled now tells its followers, and a bidder then gives no notice. A throttled bid is repeated at once for its first second. No rule of safety changes, since a notice was always optional.

What we got wrong on the way, each time found in the emulator's log of requests:

1. Only a winner's hedged record taught it. A winner whose last put had failed sends one copy, and learnt nothing. Now any throttled put does.
2. Any put that failed its condition untaught it. Now only the record of a win does.
3. On a busy machine the dead leader's port took over 25 ms to refuse a connection. The voters then made their trial, which is a put of the record, and lost the second all the same. We had them wait 200 ms, and the test then failed in CI, where the refusal took up to 750. A silent leader needs the trial in any case.
   So on such a store one voter now makes the trial for all, and stands last. The evidence is as good, since that voter takes over if the others cannot.
4. A young process's routine put of its record did the same. There it now waits a minute.

With a kill 0.7 s after a put of the head, nine takeovers of real processes took 0.55 to 0.71 s in seven cases, and 1.2 and 1.5 s in the others, on a machine with a load of 200. Before, the middle one of three took 1.2 s.

That was before the trial moved to another voter. A trial under another name would have done too, but a deposed leader could then put something other than its record.

The fault test of this has lost its mark and kept its limit of a second. It passed in the three runs that we then made, one of them with the race detector.
Five at once with the race detector, on an overloaded machine, all missed it: takeovers took 0.7 to 2.8 s, some with no put throttled at all. So it runs only with `-full`, as before only with `-known`, and CI has the simulation's story.
Those runs also showed the voter that makes the trial bidding while the first bid was still throttled. It now waits that second too.

## Real processes

`bench failover --scale 0.02 --tasks 4 --rate 300 --calm 0 --rounds 10 --lasting 1s`, on three cores of a machine with a load of 240 to 360. That is a tenth of the fleet's writes, and **no measure of its peak.**
Old and new ran side by side, once. These are the median and the worst gap between writes after a kill, in ms. No takeover was needless.

| | before | after | goal |
|---|---|---|---|
| the profile `gcs` | 1,648; 2,740 | 735; 2,161 | |
| every request 175 ms | 546; 677 | 454; 755 | 450 |
| puts of 2 s | | 2,502; 3,108 | 2,500 |

Nothing that we changed should bear on the last two rows. Their medians depend on how many of the ten kills met a put.

## Not mended

- [C3](bugs/bug-C3-a-failover-takes-longer-than-promised.md), the kill during a put, for the reason above.
- seeds-4, a named successor that restores for over three seconds. To hold the others back for longer would stop the writes for longer whenever that successor has died. Its seed no longer shows it, by chance.
- tail-1, a read of the head that is not cancelled. It costs a few seconds at 10 kB/s, and every read of the protocol would need a way to be cancelled.
