# The last run at full size

2027-01-10. [Page 1570](1570-ten-times-through-a-stall.md) has later runs.

## The questions

One machine holds neither the target's 40 GB nor its processes, and on it the nodes share their cores, disk and network. Nine nodes and some small machines for the bucket are the least that answer these.

1. **On a machine of eight cores, does the p99 gain if Go has fewer processors, if the loop does not poll, or if a snapshot's parts are evenly spaced? And does a storm catch up, with and without skipping the values that nobody on the node watches?**
   One run switches the first of these on and off every 10 s, so that the hosts' noise falls on all alike.
2. **Does the finished build hold 30,000 writes a second for ten minutes with compactions, a snapshot and lists, and through the brief's three failures, a lost zone and a power cut, with every answer checked?**
   [The last run](1120-the-whole-target-on-nine-machines.md) had no compaction, lost a generator, and tried neither a slow bucket nor a storm.

**The answer to the second is no.** No answer was wrong, but two generators of six fell behind for good. The first is answered in [1232](1232-memory-ready-before-a-collection.md) and [1230](1230-a-crowd-reads-its-own-keys.md).

## The runs

The machines were as in [1120](1120-the-whole-target-on-nine-machines.md): the nine quietest of 11 or 14, with a generator beside each light node. Runs 1 to 3 had all 41 GB and 500,000 watchers. Times are to the last watcher. All five took 90 core-hours.

| | build | at 30,000 a second: median; p99 | what happened | audits |
|---|---|---|---|---|
| 1 | with the switches | 61 ms; 1.6 s, for five generators over 390 s | The loading unseated a voter, so a light node turned full. We restarted it under load. Its clean stop took 115 s, and its generator never caught up. | five passed; we killed the sixth |
| 2 | nearly the last, with [a patch](1232-memory-ready-before-a-collection.md) | 49 ms; 1.5 s, over 200 s | The generators began loading 12 s apart, as in run 3. All six kept up, also through a kill with a storm, whose p99 was 5.6 s. | six passed |
| 3 | **the last, 23bb854d** | **the rate did not hold** | See below. | four passed, and two were stopped |
| 4, 5 | the last, with and without [smaller batches](1231-smaller-batches.patch) | 31 ms; 0.7 s, and 40 ms; 23 s | They had an eighth of the tasks, and 50 s with a follower paused for 3 s. | all passed |

## Where the time goes, in run 3

As the full rate began, the leader's host withheld half of its time for 40 s. One voter fell behind, with the two light nodes of its zone. The leader handed over to that very voter three times, and each time won the lease again itself.
The other four generators had caught up a minute later. The voter never did, and one of the two light nodes turned full in its place. Their generators made 56% and 89% of their writes, so **27,000 a second were confirmed.**
The ten minutes had four compactions, and snapshots of 19 and 42 GB.

| | loading 40.8 GB | 15,000 a second | ten minutes at 30,000: all six | the four that kept up |
|---|---|---|---|---|
| **the limit** | 38 s | 4.5 ms | 4.5 ms | 4.5 ms |
| the floor: no store, over loopback | | | median 0.7 ms; p99 41 | |
| it took; or the median | 132 s | 13 ms | 62 ms | 34 ms |
| 90% | | 88 ms | 199 s | 228 ms |
| the slowest 1% | | 367 ms | over 273 s | 13 s; about 0.3 s after the first two minutes |
| half of the generators had finished; five; all | 107; 119; 132 s | 30; 30; 30 s | 607 s; the last two never | |

The limits are counted as in 1120: two round trips and a sync, and 13.8 GB sent once over the leader's link.

| % of a machine's time, in the ten minutes | computing | in the kernel, with the network | withheld | waiting for the disk | idle | MB a second in; out | in a sync of the log; each sync |
|---|---|---|---|---|---|---|---|
| the two voters that led in turn | 27, 29 | 25, 24 | 9, 3 | 2 | 37, 41 | 80; 178 to 237 | 69%; 2.1 ms |
| the voter that fell behind | 11 | 12 | 5 | 1 | **71** | 65; 22 | 9%; 10.5 ms |
| four light nodes, with their generators | 30 to 33 | 25 to 28 | 5 to 6 | 0 | 34 to 40 | 23; 15 | |
| the two that fell behind | 45, 49 | 24, 20 | 1, 4 | 0 | 29, 27 | 123, 26; 20, 15 | |

At the four, an attempt took 170 to 270 ms in the mean, of which 17 to 25 were in the node's own queue. Their lists of a million keys took 79 to 102 s. The other two lists were compacted twice, and never ended.
No node's memory passed 11.2 GB, of the seven that we looked at. A voter's values took 24 GB of disk, which was all that it had, and a light node's 2.8.

## The faults, in the same run

We replaced the lagging voter with an empty machine, restarted the node that had turned full, and stopped the two generators after 14 minutes. **So a third of the keys were not audited,** though their events and reads had been checked until then.
Two new generators, with an eighth of the tasks, took over their rate and their watchers. One passed its audit. The other's node turned full and fell behind, and that generator **failed, since a write had no answer for five minutes.** So 30,000 a second were offered at first, and 25,000 from the zone's cut on.

The figures are of the four, in the 10 s after each fault. Each fault met what the earlier ones had left.

| | gap in writes, s | median, s | p99, s | |
|---|---|---|---|---|
| the leader is killed | 0.53 | 0.58 | 31 | Two generators had 1.1 s, and two over 30. |
| **the leader is paused for 20 s** | 0.79 | 0.02 | 0.81 | On waking it put only its own record, by the emulators' logs. It then fell behind, and had no seat for over two minutes. |
| **puts take 2 s, and after 25 s the leader is killed** | 2.9 | 22 | 67 | The backlog had reached its limit after 17 s. The four had caught up 48 s after the bucket was well. |
| the leader's zone is cut off for 15 s | 0.55 | | 0.6 outside it | The clients inside it had 35 and 43 s. |
| the three voters lose power, and start again at once | 15 | 15 | 75 | Their logs lost what was not synced. Their cached values were spared. |
| **the leader is killed, and 47,620 watchers resume from up to 10,800,000 revisions back** | 0.48 | 0.13 | 3.0 | The last was current after 82, 85, 89 and 122 s. Meanwhile the writes' median was 44 ms and their p99 5.0 s, with one more handover. |

That storm is the brief's, and not ten times it. Afterwards, at 25,000 a second, the median was 32 ms and the p99 430. We could not find where a rising load breaks it, since it had broken already.

## Why the last were last, and what stands in the way

1. **A full follower that is behind hardly gains at this rate.** This is new, and comes first. Three machines did the same: 8 to 10 syncs a second, 20,000 to 25,000 revisions a second, and idle processors where they had no clients.
   The leader's step sends a whole window of 16 MiB as one batch, which arrives together and is acknowledged once. So packing, sending and applying take turns, nine times a second.
   It loses its seat, a light node turns full 30 s later and may fall into the same state, and that node's clients wait for it. This probably also explains why a bulk load unseats a voter.
   [The patch](1231-smaller-batches.patch) cuts the batches at 512 KiB. In run 4 the paused follower then synced 80 to 90 times a second, **but stayed 90,000 entries behind**, and lost its seat. Its host withheld up to a quarter of its time.
   In run 5, without it, the follower fell to 9 syncs a second, but was never over 32,000 entries behind when we looked, and had its seat back in 9 s. The light nodes of its zone had p99s of over 30 s. So the patch ends the taking of turns, is no cure, and was not kept.
2. **Hot keys keep a node behind once it is far behind.** The two light nodes made 15,000 to 20,000 attempts a second for 2,000 to 4,000 writes, since all 20,000 of a generator's writes in flight soon are rivals. Alone on the cluster they reached 8,000, and still had not drained after four minutes.
3. **A starved leader chooses its successor by processor time alone.** A voter that is behind is idle, so it looks best. Each such handover cost a gap of 0.7 s and changed nothing.
4. **Slower machines.** The floor's own p99 is 41 ms. Run 3 had nine handovers for want of processor time.
5. **The leader's collections and snapshots** give the p99 when nothing else does, and five tries at them gained nothing.
6. **A clean stop of a full node reads the whole bucket.** It leaves the cluster in 11 to 13 s. No peer vouched for 41 GB in the 3 s that it is given, so it went on to check the bucket itself.

## The goals

| at ten times | goal | figure | |
|---|---|---|---|
| p99 for ten minutes, with compactions, snapshots and lists | 25 ms | The rate did not hold. Run 2 had 1.5 s for 200 s. | missed |
| after a kill; after a zone's cut | 0.5 s; 1 s | 31 s; 0.6 s for the clients outside the zone | missed; not measured through proxies |
| nodes of 8 cores and 25 GB | nine | They hold the data and the watchers, and the rate only while nothing stalls. | missed |
| disk of a node that only serves clients | 5 GB | 2.8 GB of values | met |
| writes of each value to a voter's disk | 2.3 | 162 MB a second, about 2.4 times its stream, with the checkpoints | not measured for values alone |
| bytes to the bucket, for each of new packed values | 1.5 | 1.49 [in simulated time](1020-layers-and-outlines.md) | met there; not measured at full size |
| a restart on a warm disk, until it votes | 4 s | 12 s; it had its keys after 6 | missed |
| an empty node votes; has its values | 7 s; twice the bare download | It had its keys after 8 s, and its values after 134. | missed; that download was not timed |
| a list that moves, or meets a full disk | twice as slow | | not measured at full size |
| a storm's last watcher is current | 1.5 times the floor, with a write's p99 at most doubled | 122 s; the p99 was 5 s against 0.4 | missed for the writes; its floor was not timed |
| 10,000,000 small keys on three nodes of 16 GiB | 25 ms | 8.6 ms in [one earlier run of 20 s](1221-figures-since-v0.4.0.md#on-one-machine), on one machine | met there; not measured again |
