# The whole target on nine machines

2027-01-10.

## The questions

One machine of 32 cores holds neither the target's 40 GB nor its processes ([1082](1082-the-target-on-nine-machines.md)). Nine nodes and four small machines for the bucket are the least that do.

1. **What do the leader, a voter and a light node spend their processors on at 30,000 writes a second, and what is these machines' floor?** No earlier run on them took a profile, or timed a server with no store.
2. **Do the changes that follow from that hold the rate?**
3. **Does the rate hold for ten minutes with compactions, snapshots and a list, and through a kill, a silent leader, a lost zone and a power cut?**

Ten minutes put about 140 GB in the bucket, so the last run needs eight small machines for it.

The first attempt at question 3 was given up after a minute at the full rate, when the hosts withheld half of two voters' time. The second asks it at the rate that the machines' floor allows.

## The machines

Nine virtual machines had 8 EPYC cores, 32 GB of memory and 24 GB of free disk each. Their network was a tunnel with a round trip of at least 2 ms, which runs on their own cores. Their hosts withheld from nothing to 60% of their time, and that changed within minutes.
For the last two runs we started thirteen, timed the floor on each, and **kept the nine quietest**. [The recipe](../bench/README.md#the-target-on-many-machines) has the commands. The hot keys were at their full rate.

Each generator ran beside its light node, and took about 1.6 of its cores. On a machine of its own it could not be measured: over the tunnel, a server with no store had p99s of 2.3 and 7.0 s for a sixth of the load, and a third pair fell behind.
The voters' logs were on a loop device, so that a power cut loses what was not synced. That adds to each sync. Their cached values were on the main disk, which a cut spares.

## The runs

Times are to the last watcher, in ms. Every run had all 40 GB and 500,000 watchers.

| | build | 15,000 a second: median; p99 | 30,000 a second | audits |
|---|---|---|---|---|
| 1 | f3dbb080 | 22; 284 | Two generators of six kept up. The leader's machine was full, and light nodes fell out of its log. | not reached |
| 2 | f1710b9d | 19; 148 | Five kept up for 100 s, and three for 200. No list ended. The voters' disks filled, since the cache measured the log's disk and not its own. | not reached |
| 3 | with [followers that upload](1121-followers-upload-the-chunks.md) | 35; 12,000 | Five kept up, with p99s of 90 to 1,130. The sixth had 45 to 62% of its time withheld, and did not keep up at either rate. | six passed, after a paused leader, a lost zone of followers and a power cut |
| 4 | 41843cb8 | 35; 284 | It collapsed within a minute. Two voters had half of their time withheld, and a light node that had turned full became the leader. | given up |
| 5 | 41843cb8 | 16; 101 | See below. | five passed |

## Where the time goes, in the last run

All six generators kept up for 72 s. The host then withheld 40% of one machine, whose generator fell behind at about 4,600 a second. After five minutes that generator had grown to 21 GB, and the kernel killed it.
So **the first five minutes had about 29,500 writes a second, and the rest 25,000.** It was also the one that compacts, so **no compaction ran**, and a sixth of the keys were neither listed nor audited. Its memory is now bounded.

The figures are of the other five generators, but for the two left columns, which are of all six. The machines' shares are over the whole ten minutes.

| | loading 40.8 GB | 15,000 a second | five minutes at 29,500, with a snapshot of 41 GB and lists | five more at 25,000, with lists |
|---|---|---|---|---|
| **the limit** | 38 s | 4.5 ms | 4.5 ms | 4.5 ms |
| the floor: no store, over loopback, at 30,000 | | | median 0.9 ms; p99 59 | |
| it took; or the median | 111 s | 16 ms | 50 ms | 25 ms |
| 90% | | 35 ms | 199 ms | 54 ms |
| the slowest 1% | | 101 ms | 968 ms | 131 ms |
| half of the generators had finished; five; all | 88; 101; 111 s, after starts 15 s apart | 30; 30; 30 s | five in 600 s, and the sixth never | |

| % of a machine's time | computing | in the kernel, with the network | withheld | waiting for the disk | idle | MB a second in; out | in a sync of the log; each sync |
|---|---|---|---|---|---|---|---|
| leader, while loading | 28 | 37 | 3 | 2 | 30 | 146; 360 | 78%; 4.7 ms |
| leader, at 15,000 | 24 | 31 | 2 | 2 | 40 | 43; 147 | 86%; 1.7 ms |
| leader, in the ten minutes | 34 | 31 | 1 | 2 | 32 | 79; 211 | 80%; 2.6 ms |
| the other voters | 25 to 27 | 23 | 4 to 5 | 3 | 42 to 44 | 69; 84 to 93 | 75%; 2.1 to 2.6 ms |
| five light nodes, with their generators | 35 to 37 | 28 to 31 | 1 to 6 | 0 | 29 to 34 | 22 to 36; 14 to 16 | |

A write's limit is two round trips and a sync of 0.5 ms. The loading's is 13.8 GB, sent once at the 360 MB a second that the leader's link carried.
At a light node an attempt took 38 to 68 ms in the mean, of which 0.5 to 13 were in its own queue. The rest is the leader, the quorum and the stream back, which the metrics do not tell apart. The watchers had a write 6 ms after its confirmation, at the median.
Five lists of a million keys took 133, 137, 143, 182 and 450 s, page after page.

## Faults, at 25,000 a second

| in the 10 s after | gap in writes, s | median, s | p99, s |
|---|---|---|---|
| the leader is killed; its successor was starved, and handed over 8 s later | 0.53 | 1.1 | 10.8 |
| a starved leader hands over | 0.44 | 0.03 | 2.8 |
| the leader's zone is cut off for 11 s: the clients outside it | 0.87 | 0.20 | 3.1 |
| the leader is paused for 10 s; its successor handed over 5 s later | 0.63 | 0.10 | 1.4 |
| the three voters lose power within 3 s, and start again at once | about 9 | | 15, over the step of 35 s |

No answer was wrong, and no watcher missed an event. The clients inside the zone had caught up 20 s after it came back.
As the load rose, the five generators held 30,000 a second, with a median of 57 ms and a p99 of 1.1 s. At 37,500 one fell behind. At 30,000 their machines were 18 to 29% idle.

## Why the last were last, and what stands in the way

1. **A slower machine.** A light node and its generator need over five of eight cores. The two generators that fell behind at 30,000 a second with no fault, in runs 3 and 5, had 40% or more withheld. Their clients had no other node to go to, as they would behind a proxy.
2. **The leader's collections.** In the first 80 s, nine of the leader's twelve ended in a second whose p99 was over 0.5 s. One took 0.77 s, and its log's syncs took 8 to 19 ms in those seconds, against 4 to 5.
   [Inside the node](1122-as-many-processors-as-the-load-needs.md#the-collector) little waits, so we think that idle markers take the cores of the tunnel and the loop device. Giving Go two cores fewer than the machine has was not tried.
3. **Hot keys.** The hottest gets 16 compare-and-sets a second, and the 64 hottest nearly 3% of all writes. Once a round trip takes 100 ms those pile up, so they are the p99. After a fault the median is back within seconds, and they take 10 to 25 s.
4. **A snapshot is still the leader's work,** as is compressing each stream, which is 10 to 14% of its time. The second five minutes had no snapshot and a sixth fewer writes, and a seventh of the p99.
5. **A light node replays about 41,000 revisions a second,** which is little more than are written. It waited for history for 85% of that time. That was not traced.
6. **A bulk load can unseat a voter,** as it did in runs 2, 4 and 5. In run 4 the seat stayed empty for long enough that a light node turned full.

The five runs took 87 core-hours.
