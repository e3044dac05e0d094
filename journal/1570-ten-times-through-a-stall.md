# Ten times, through a stall

2027-01-10.

## The questions

One machine holds neither the target's 41 GB nor its processes, and its nodes share their cores, disk and network. Nine nodes and some small machines for the bucket are the least that answer these.

1. **Between those machines, does one TCP connection bind the stream? How full is the leader's link, second by second? And where does a write's time go while nothing stalls?** A first run asks that of the prototypes for catching up.
2. **Does the finished build hold 30,000 writes a second for ten minutes, and come back within 10 s of each fault? At what rate does it break?**

**The rate now holds, also through each fault, and every key was audited. The p99 is 153 ms, where the goal was 82, and three faults of seven took longer than 10 s to pass.** One run went badly, and was given up.

## The runs

The machines were as in [1120](1120-the-whole-target-on-nine-machines.md): the nine quietest of 11 or 12, with 8 cores and 24 GB of free disk, and a generator beside each light node. Their speed varies by host and by the minute.
All runs had 41 GB and 500,000 watchers, and together they took about 140 core-hours. Times are to the last watcher, in ms.

| | build | at 30,000 a second: median; p99 | what it had | audits |
|---|---|---|---|---|
| 1 | a747acb9, with three prototypes | 11.7; 295, for five generators | 240 s, and a follower's pause | passed |
| 2 | the same | 11.5; 163 | 200 s, with probes of the network | |
| 3 | the same | 17; 614 | [fewer processors](1571-half-as-many-collections.md) | |
| 4 | 479fed41 | | Its results were lost. | |
| 5 | f3e70200, with 33b61e7c and c1109b9e | 56; 42,000 | Six faults. **Puts of 2 s halved the rate,** and the hottest keys took three minutes to drain. 841f705e came of it. | six passed |
| 6 | df723df0 | **22.5; 153** | ten minutes, and then higher rates | six passed |
| 7 | 9a75f8f5 | the rate did not hold | The load began before the third voter had joined: [bulk-1](bugs/bug-bulk-1-several-laggards-share-one-feeder.md). The faults were timed for a cluster that was well. | **given up before them** |
| 8 | 9a75f8f5 | 37; 2,900, with the faults | run 7 again, once all three voted | six passed |

**One connection does not bind the calm stream.** On twelve pairs of machines one carried 59 to 299 MB a second, and four 105 to 569. On a pair with 62, Cairn's own carried 70 to 90. So the stream stays on one.

## Where the time goes, in run 6

The ten minutes had four compactions, a list of every key, and snapshots of 13 and 41 GB. A starved leader handed over once, with a gap of 0.3 s.

| | loading 40.8 GB | 15,000 a second | ten minutes at 30,000 | the same [before](1231-the-last-run-at-full-size.md) |
|---|---|---|---|---|
| **the limit,** counted as in 1120 | 38 s | 4.5 | 4.5 | |
| the floor: no store, over loopback, on each of the nine | | | median 0.6 to 1.5; p99 28 to 56 | 0.7; 41 |
| it took; or the median | 92 s | 12 | 22.5 | 62 |
| 90% | | 22 | 46 | 199,000 |
| the slowest 1% | | 41 | 153 | over 273,000 |
| half of the generators had finished; five; all | 84; 91; 92 s | 30 s | 600 s | two never |

| % of a machine's time | computing | in the kernel, with the network | withheld | waiting for the disk | idle | MB a second in; out | in a sync of the log; each sync |
|---|---|---|---|---|---|---|---|
| the leader, while loading | 27 | 32 | 4 | 1 | 36 | 160; 282 | 66%; 2.4 ms |
| the leader, for 533 s of the ten minutes | 30 | 29 | 3 | 2 | 36 | 87; 231 | 79%; 1.7 ms |
| the other voters | 22 to 26 | 23 to 24 | 1 to 11 | 1 to 2 | 38 to 51 | 76; 87 to 94 | 58 to 70%; 0.9 to 1.8 ms |
| six light nodes, with their generators | 30 to 34 | 28 to 32 | 1 to 4 | 0 | 33 to 42 | 23; 14 | |

Each node had 8 to 9.4 GB of memory in the mean. The lists took 84 to 119 s.

**Why the last were last.** 2.9% of the writes took over 82 ms.

| seconds | how many | their p99 | their share of those writes |
|---|---|---|---|
| in which one byte took over 60 ms between some two machines | 62 | 247 | 37% |
| others, around a collection of the leader's | 76 | 283 | 25% |
| the rest | 461 | 94 | 38% |

## Until it breaks

Each rate lasted 30 s, straight after the ten minutes.

| writes a second | median | p99 | the leader sends, MB a second | it is idle, % |
|---|---|---|---|---|
| 36,000 | 19 | 107 | about 230 | about 37 |
| 42,000 | 28 | 389 | 272 | 31 |
| 51,000 | 80 | 4,100 | 344 | 24 |

At 51,000 the hottest keys fell behind, by up to 30 s, and one light node refused writes. Every write was made in the end. No higher rate was tried.

## The faults, in run 8

This run had no compaction, so that the storm had its history. Its calm first minute had a p99 of 202. *Back* is the time from the end of the fault until a p99 over two or three seconds was first under that again.

| fault | gap in writes, s | in the next 10 s: median; p99 | back after, s | it votes after, s | [before](1231-the-last-run-at-full-size.md): p99 |
|---|---|---|---|---|---|
| a voter is paused for 3 s | | 71; 456 | 6 | 4 | it might never catch up |
| the same, for 30 s | | 46; 295, once it wakes | 13 | 6 | |
| a light node is paused for 3 s | | 42; 4,300 | 6 | | |
| the leader is killed, and started after 5 s | 0.59 | 47; 626 | 3; but see below | 9 | 31,000 |
| the leader is paused for 20 s | 0.63 | 211; 4,200 | 13 | 5 | 810 |
| puts take 2 s | none | 27; 198, for 24 s | | | the backlog filled |
| and the leader is then killed, with 20 s more of that | 3.4 | 524; 9,200 | 6 | 9 | 67,000 |
| the leader is killed, and 50,000 watchers resume from up to 10,800,000 revisions back | 0.43 | 103; 2,200 | 56 | 9 | 3,000 |

- **With two voters, either one's stall is everyone's.** Ten seconds after the first kill, the other voter's disk stalled for over a second, and the p99 was 3.3 s for ten more. While the old leader was paused, the new one's host withheld up to a fifth of its time.
- **The paused leader's p99 is worse than before,** in both runs 5 and 8, by five times. That earlier figure was of four generators. We believe that it is the hot keys' backlog, and did not trace it.
- **The storm's last watcher was current after 75 to 141 s,** against 82 to 122 before. The writes meanwhile had a median of 42 and a p99 of 1,160, against 44 and 5,000.
- A lost zone, a power cut and an empty disk were not tried again.

## What each change gains by itself

| change | gain | page |
|---|---|---|
| full batches go at once | a laggard takes in 1.5 times the write rate, where it was 0.8 | [1500](1500-a-follower-that-is-behind-gains.md) |
| a voter feeds it; and uploads no chunks | 2.1 times; 2.9 | 1500 |
| one turn for each key | 100 hot keys drain in 1.3 to 2.2 s, where it was 1.9 to 6 | [1520](1520-one-turn-for-each-key.md) |
| a slow bucket's backlog counts by its memory | 30,000 writes a second with puts of 2 s, where run 5 made 16,000 | [1540](1540-a-bucket-that-takes-seconds.md) |
| less garbage, and more room for it | the leader collects every 11 to 15 s, where it was 6 | [1571](1571-half-as-many-collections.md) |
| a replay is bulk work | see its page | [1530](1530-a-storm-from-memory.md) |

## At the fleet's own size

The two builds took turns on a quiet machine of 32 cores, with the commands of [the manual](../docs/performance.md). The first four rows are of a1c77ee7, and the last two of 33b61e7c.

| | v0.5.0 | now |
|---|---|---|
| median, ms | 2.17, 2.31, 2.16, 2.28, 2.54 | 2.25, 2.12, 2.27, 2.13, 2.35 |
| p99, ms | 6.3, 7.0, 5.9, 6.7, 7.3 | 6.5, 6.2, 6.5, 5.8, 7.2 |
| cores | 3.30, 3.28, 3.26, 3.28, 3.41 | 3.30, 3.23, 3.21, 3.25, 3.29 |
| thousands of small writes a second | 219, 221, 223, 237, 183 | 219, 240, 246, 245, 230 |
| a kill, behind the proxy, ms | 289, 235, 228 | 257, 269, 179 |
| a pause, likewise | 517, 386, 407 | 435, 419, 412 |

Each median is within v0.5.0's range, or better. 33b61e7c made 191, 216 and 197 thousand small writes, against 216, 194 and 235.

The storm of a whole hour ran once on that machine: `bench storm --parts storm --history 1h --tasks 4 --warm-up 2s --calm 8s --no-disk-check --bucket-dir /dev/shm --cairn-flag=--snapshot-bytes=20000000000`.
The last of 50,000 watchers was current after 49.8 s, and half after 46.8, against a floor of 20.5. The writes' p99 went from 5.8 to 14.2 ms. Each node that served them read 1.1 times the history.
It had a tenth of the keys, and used the sockets directly, so it does not compare with an outside run of v0.5.0 that took 214 s.

## What stands in the way

1. **The machines' network stalls,** for 60 ms to a second, in a tenth of all seconds. The floor is timed over loopback, and has none of that. Without those seconds the p99 is 114.
2. **The leader's collections.** Each takes about 2.5 core-seconds for 3 to 4 GB live, and leaves no processor idle. To keep them out of a p99 they would have to come ten times less often. That needs the versions of keys outside the heap.
3. **A hot key takes one write in a round trip.** The hottest drained at under twice its rate in run 5, however idle the machines were. So any stall lasts longer for it than for the rest.
4. **Half of each machine's busy time is in the kernel,** most of all for the tunnel that is its network.
