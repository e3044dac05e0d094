# Where the time goes at the target

2027-01-10.

## The question

The runs of [1082](1082-the-target-on-nine-machines.md) kept no record of what each machine did over time. One machine cannot hold the target's 40 GB, so the same nine answer this:

**At 30,000 writes a second, how much of a write's time is computing, sending, the disk and waiting, and why are the last machines last?**

## The run

This is one run of eac1517a, with the machines and commands of 1082, all 6,000,000 keys and 500,000 watchers, and steps of 40 s. Each machine read `/proc/stat`, its network and disk counters every second, and Cairn's metrics every two.

**It was worse than the runs of 1082, and the leader was on a machine that had up to 44% of its time withheld by its host.** One generator ended at 15,000 a second, because its node fell so far behind that a watch was cancelled as compacted.
The last step therefore offered 25,000 a second, and began once that generator's meeting key had been put by hand. No audit finished before the machines were given back. No list ran, and nothing was killed.

Half is the third of the six generators. With so few, the fifth stands in for 90%. Shares of time are of a machine's eight cores, over the step, or over the load's first 184 s.

| | loading 40.8 GB | 600 a second | 15,000 a second | 25,000 a second |
|---|---|---|---|---|
| **the limit** | 33 s or less | 4.5 ms a write | 4.5 ms a write | 4.5 ms a write |
| half had finished | 132 s | 40 s | 41 s | 62 s |
| five of six had | 184 s | 40 s | 55 s | not in 62 s |
| the last had | 243 s | 40 s | never | did not run |
| typical write, to the last watcher | | 7 to 24 ms | 0.44 to 0.49 s at three; 3.5 s; 26 s | 10 to 27 s at the three that finished |
| slowest 1% | | 99 to 130 ms | 2.9 to 4.2 s at three; 34 s; 47 s | 39 to 50 s |
| leader: computing, withheld, waiting for the disk, idle | 46%, 23%, 2%, 30% | 21%, 18%, 2%, 59% | 42%, 44%, 2%, 12% | 44%, 37%, 1%, 18% |
| leader: MB a second received, sent | 70, 418 | 2, 43 | 29, 199 | 38, 203 |
| leader: share of the time in a sync of the log; each sync | 56%; 2.3 ms | 42%; 1.2 ms | 74%; 10.2 ms | 53%; 8.1 ms |
| other voters: computing; idle; each sync | 21 to 22%; 73%; 1.2 ms | 7 to 9%; 80 to 92%; 0.4 to 1 ms | 11%; 85 to 88%; 0.7 to 0.9 ms | 18 to 19%; 72 to 78%; 1.2 to 1.5 ms |
| light nodes with their generators: computing; idle | 14 to 23%; 59 to 82% | 7 to 13%; 54 to 93% | 23 to 65%; 28 to 68% | 57 to 83%; 7 to 29% |
| an attempt's mean time at a light node; of that, in its own queue | 0.1 to 1.3 s; 5 to 21% | 15 to 23 ms; none | 0.5 to 1.7 s; 24 to 46% | 1.0 to 1.7 s; 18 to 49% |
| times that light nodes fell out of the leader's log | 69 | 0 | 9 | 4 |

A write's limit is two round trips of 2 ms, one to the leader and one to a voter, and a sync of 0.5 ms. The load's is the 13.8 GB that a node received, sent once at the 418 MB a second that the leader's link was seen to carry.
Computing includes the kernel and the tunnels, so the time spent in sending is inside it and was not measured apart. An attempt that is not in its node's queue waits for the leader, the quorum or its own node's stream, which the metrics do not tell apart.

## Why the last were last

- **In the load, they fell out of the leader's log.** The six finished after 53, 74, 132, 168, 184 and 243 s, and had fallen out 0, 7, 6, 12, 15 and 29 times. The last also had the slowest machine, with 27% withheld.
- **At 15,000 a second, all waited for the leader.** Its machine was full while the other voters' were 85% idle. It sends five to seven times what it receives, and its syncs took ten times as long as theirs.
  The two slowest generators had the only nodes that fell out of its log.
- **At 25,000 a second, repeats filled the light nodes too.** Most of them handled more attempts than were offered, and the writes of 120,000 attempts ended unknown.

## What stands in the way

The leader alone is busy, so it should have less to do, and a slow machine should not stay the leader. In this order:

1. Have the idle voters relay to the light nodes sooner, so that the leader sends two copies and not six.
2. Hand the lease to a voter whose machine is much quicker. Nothing notices a leader that is slow but answers.
3. Keep a node that is a little slow in the log, as 1082 proposes.
4. Stop the repeats of calls that time out from doubling the load.

None of these has been tried.
