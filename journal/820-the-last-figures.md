# 820: The last figures of the release

Every run is here, in its order, and none was dropped. Only the heartbeats of a busy host were taken again. Each checked every answer, and each audit passed. 2027-01-08. [The manual](../docs/performance.md) has the commands.

Each sitting had a fresh virtual machine of 32 cores that ran nothing else, with 64 GB or more of its memory written to beforehand. "Waited" is the core-seconds that the host withheld.

## The fleet, at 7df82881

Today's generator drove all four, and each Cairn had its own emulator. The benchmark cannot read v0.1.0's head, so for that build we took the wait for the voters out of `System.AwaitReady`.
The ten seconds come soon after the loading, so Cairn is uploading a snapshot meanwhile. No run waited over 18 s, of 400 to 1,100 used.

| in each of three rounds | p99, ms | p99.9 | cores | peak GB | loading, s |
|---|---|---|---|---|---|
| 7df82881 | 7.93, 7.50, 7.43 | 12.6, 12.2, 11.6 | 3.97, 3.95, 3.92 | 2.89, 2.86, 3.05 | 15.2, 13.0, 13.6 |
| v0.2.0, f87f8f7 | 8.81, 8.76, 8.49 | 13.7, 14.0, 13.6 | 5.50, 5.80, 5.71 | 2.78, 2.66, 2.72 | 17.8, 18.0, 17.0 |
| v0.1.0, 1084cf2 | 13.8, 12.8, 14.1 | 20.4, 19.3, 19.2 | 8.13, 8.08, 8.74 | 6.06, 6.15, 6.03 | 16.2, 16.0, 16.2 |
| etcd | 23.6, 27.4, 23.0 | 34.2, 41.8, 37.0 | 10.6, 11.2, 10.9 | 2.37, 2.37, 2.38 | 36.9, 48.0, 39.3 |

**The manual had flattered us.** It set today's p99 beside 12.6 ms for v0.2.0 and 40 for etcd, and gave etcd 3.1 GB, all from other sittings and longer runs.
Side by side the p99 is 14% below v0.2.0's, and etcd needs the least memory. The median is no better than v0.1.0's.

At 15,000 a second, in one run: a median of 6.0 ms, a p99 of 19.4 and a worst of 96, on 10.2 cores. v0.2.0's 950 µs a write is from an earlier sitting.

## Heartbeats

| build | for | writes a second | slowest second | µs a write | waited; used |
|---|---|---|---|---|---|
| d7c5ae76 | ten minutes | 133,449 | 81,394 | 89 | **4,542**; 11,114 |
| 7df82881 | 10 s | 184,107 | 177,811 | 83 | 8; 441 |
| v0.2.0 | 10 s | 57,326 | 47,095 | 287 | 1; 572 |
| 7df82881 | 10 s | 199,955 | 191,769 | 80 | 1; 449 |
| v0.2.0 | 10 s | 55,800 | 48,774 | 294 | 1; 572 |
| etcd, in the next sitting | 10 s | 16,205 | 15,241 | 942 | 2; 968 |

The ten minutes had 104, 107, 125, 127, 140, 142, 149, 147, 147 and 146 thousand a second. A node's memory levelled off at 4.0 GB, and the bucket was 0.4 to 1.8 s behind.
**[The stall](740-the-stall-was-the-emulators.md) did not come** in 80 million writes, where it had come every 23 million.
The rate is below [630](630-a-shorter-step.md)'s 166,000. We blame the host, since a write took less CPU than then. The quiet sitting below agrees.

| d7c5ae76 at 100,000 a second, ms | median; p99; worst | across a kill: gap; p99; worst | waited; used |
|---|---|---|---|
| before the ten minutes | 48; 226; 7,973 | 228; 349; 6,005 | **506**; 614 |
| after them | 12; 59; 204 | 256; 269; 985 | **131**; 779 |

A lone put took 1.37 ms against etcd's 1.52, at 7df82881: `bench calls --ways direct --calls put --rounds 3`.

## Heartbeats again, on a quiet host

The host had withheld so much from d7c5ae76's runs that we held one more sitting, with the code of 1c993e62, to be published whatever it showed.
It withheld under 1% from each run. Both the build and the host differ, so this does not say how much of the gain is due to each.

**Ten minutes gave 199,044 writes a second, which misses the goal of 200,000.** The minutes had 195, 196, 197, 198, 198, 203, 203, 203, 201 and 195 thousand a second, and the slowest second 143,714.
A write took 80 µs. The largest node had 4.0 to 4.6 GB at the minutes' ends, and the bucket was 0.4 to 1.2 s behind. The run waited 6 s and used 15,373.

| 1c993e62 at 100,000 a second, ms | median; p99; worst | across a kill: gap; p99; worst | waited; used |
|---|---|---|---|
| before the ten minutes | 6.1; 15.3; 46 | 164; 179; 422 | 3; 818 |
| after them | 5.3; 13.1; 47 | 134; 111; 277 | 1; 787 |
| next | 5.8; 14.7; 45 | 267; 266; 554 | 2; 805 |

Two more were planned, but a deadline set beforehand passed before they began.

## The three failures and the upgrade, at full size

These are of 7df82881, in one sitting, and no run waited over 8 s. There was time for twelve and six deaths, where twenty of each were asked for.

| the leader is | p99 to the last watcher, ms | longest gap between writes, ms |
|---|---|---|
| killed | 167, 179, 212, 172, 140, 136, 235, 199, 206, 302, 146, 218 | 188, 195, 217, 188, 160, 153, 238, 210, 213, 309, 160, 227 |
| unplugged behind the proxy, with no failed call | 308, 365, 628, 383, 447, 406 | 335, 375, 572, 368, 433, 375 |
| killed while puts take 2 s | 3,019, 2,573, 3,242 | 2,920, 2,471, 3,088 |
| paused for 20 s | 20,281 | 417 |
| upgraded from v0.2.0, with the others | 12,747 | 11,309 |

- The pause and the upgrade ran side by side, as two clusters on the one machine.
- From its waking until it voted again, the emulator's log had no put or delete by the paused leader but of its own record. That filter is new, and has not been seen to find anything.
- The upgrade raised the term by two, and every other fault by one. We did not trace that, nor where its 11 s go. With 3,000 keys it takes 7 s, so most of it is not the data.
- The storm's hour, 10.8 million writes, was written in 207 s. The watchers had all 239 GB after 45.1 s, where pushing the bytes takes 16.6 s and downloading them 14.9.
  Writes went on at 3,003 a second, with a p99 of 9.4 ms against 6.2. Each node read the history 1.1 times, the nodes took 15.5 cores, and there was no further takeover.

## Not run

A third ten-second run of the heartbeats. The whole of `bench calls`. A killed leader with `--succession=always`. The full fleet with encryption.
Later commits, which change the door and JSON streams, were timed only in the quiet sitting of heartbeats.
