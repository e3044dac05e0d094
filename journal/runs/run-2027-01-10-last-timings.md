# The last timings: 23bb854d, v0.4.0, v0.1.0 and etcd

2027-01-10, on three virtual machines with 32 EPYC cores, one after the other. [Performance](../../docs/performance.md) has the commands. Every run is here, in the order of its round, and passed its checks.
The benchmark was 23bb854d's for all. It cannot read v0.1.0's head, so for that build a patch made it wait 3 s for the voters instead.

**The host was not quiet.** A figure in brackets is the seconds of processor time that it withheld during that run, loading included.

## The fleet

Each cell is the median in ms, the p99, and the nodes' cores.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 23bb854d | 2.34, 7.36, 3.25 (0) | 5.14, 17.9, 3.45 (65) | 2.64, 7.40, 3.40 (7) | 3.73, 11.3, 3.66 (13) | 2.12, 5.94, 3.21 (0) |
| v0.4.0 | 2.85, 7.16, 3.64 (0) | 7.40, 26.1, 3.27 (108) | 3.23, 9.75, 3.56 (13) | 2.76, 7.19, 3.55 (1) | 2.63, 6.95, 3.42 (0) |
| v0.1.0 | 2.51, 9.81, 4.78 (0) | 5.93, 79.2, 4.70 (122) | 2.93, 22.4, 5.15 (40) | | |
| etcd | 5.62, 19.4, 6.76 (1) | 20.3, 93.0, 6.61 (246) | 6.33, 23.0, 6.59 (45) | | |
| 23bb854d, in zones | 3.17, 8.36, 4.02 (1) | 5.71, 18.8, 4.16 (50) | 3.27, 8.45, 3.96 (7) | 6.07, 18.0, 4.36 (19) | 3.24, 8.75, 4.02 (0) |
| v0.4.0, in zones | 3.52, 9.12, 4.23 (0) | 6.71, 16.1, 3.75 (73) | 3.60, 9.12, 4.13 (10) | 4.25, 11.4, 4.51 (60) | 3.44, 8.56, 4.18 (0) |

In the quiet rounds, 1 and 5, the median is 0.81 of v0.4.0's and the CPU 0.92. The p99 is 1.03 and 0.85 of it, so it is no longer worse, and not shown to be better. v0.1.0 had the most withheld among the Cairns; its quiet run has a p99 of 9.8.
The server with no store ran once: 1.08, 18.4, 2.05 (35).

## The most small writes

Thousands a second, and µs of CPU for each.

| | 1 | 2 | 3 |
|---|---|---|---|
| 23bb854d | 217, 72 (1) | 100, 71 (75) | 185, 62 (34) |
| v0.4.0 | 199, 76 (2) | 105, 80 (100) | 173, 69 (39) |
| v0.1.0 | 52, 205 (0) | 29, 336 (113) | 45, 224 (26) |
| etcd | 17.3, 889 (2) | 12.1, 786 (177) | 16.9, 779 (104) |

## Failovers

The p99 in ms across each kill; and across each pause. There was no needless takeover. The runs without the proxy have `--rounds 1`.

| | 1 | 2 | 3 |
|---|---|---|---|
| 23bb854d, behind its proxy | 571, 221; 491, 660 (0) | 322, 358; 709, 585 (72) | 387, 225; 501, 585 (3) |
| v0.4.0, behind its proxy | 249, 279; 621, 1,249 (86) | 371, 317; 514, 532 (81) | 269, 302; 474, 545 (3) |
| 23bb854d | 431; 1,936 (221) | 334; 1,575 (35) | 520; 1,585 (1) |
| v0.1.0 | 512; 3,404 (363) | 543; 1,996 (138) | 544; 1,997 (7) |
| etcd | 8,833; 22,619 (609) | 3,432; 3,726 (179) | 2,071; 3,498 (1) |

## Ten times, on one machine

| | writes a second | median, ms | p99 | p99 after the kill | gap | cores |
|---|---|---|---|---|---|---|
| 23bb854d (73) | **21,791** | 2,320 | 8,968 | 842 | 383 | 16.7 |
| v0.4.0 (1) | 29,897 | 43 | 142 | 5,519 | 340 | 18.1 |
| 23bb854d (121) | 29,918 | 29 | 143 | 477 | 364 | 17.3 |
| v0.4.0 (1) | 29,922 | 38 | 129 | 7,508 | 239 | 18.0 |
| 23bb854d (30) | 29,750 | 32 | 317 | 701 | 407 | 18.0 |
| v0.4.0 (2) | 29,906 | 37 | 163 | 3,831 | 159 | 18.3 |
| v0.4.0 (91) | **20,439** | 3,738 | 14,099 | 10,516 | 773 | 16.8 |
| 23bb854d (3) | 29,925 | 29 | 101 | 514 | 332 | 17.9 |
| v0.4.0 (2) | 29,899 | 45 | 306 | 8,084 | 230 | 18.5 |
| 23bb854d (29) | 29,810 | 40 | 296 | 734 | 310 | 18.3 |

In the first six the host withheld time from one build only, so we added four on the third machine, in the other order. The run that fell behind was each time the first at this load on its machine, perhaps because its memory had never been touched.
The host still disturbed four runs of 23bb854d and one of v0.4.0. That may be chance, or the build may bring it about.

## Where the time goes

[The stamps](../1220-the-slowest-writes-again.md) follow each write of the fleet. These are means in ms, of the middle fifth of the writes and of the slowest 1%.

| | the generator's lag | to the leader, and earlier attempts | to a follower | waits for the log | two synced writes | acknowledgement | commit notice | to the last watcher | in all |
|---|---|---|---|---|---|---|---|---|---|
| **600,000 keys, quiet: typical** | 0.19 | 0.33 | 0.11 | 0.37 | 0.62 | 0.13 | 0.21 | 0.46 | 2.4 |
| **the slowest 1%** | 0.73 | 2.43 | 0.25 | 1.12 | 1.48 | 0.46 | 1.34 | 2.62 | over 7.1 |
| that run's median of the stage | 0.16 | 0.29 | 0.09 | 0.33 | 0.58 | 0.08 | 0.15 | 0.41 | 2.4 |
| its 90% | 0.31 | 0.76 | 0.28 | 0.71 | 0.93 | 0.31 | 0.50 | 0.92 | 3.8 |
| its last | 5.6 | 20.5 | 4.0 | 16.0 | 15.8 | 14.0 | 5.9 | 14.2 | |
| 600,000 keys, disturbed: typical | 0.68 | 0.90 | 0.32 | 1.22 | 1.86 | 0.37 | 0.65 | 1.97 | 7.9 |
| the slowest 1% | 3.43 | 7.46 | 1.31 | 2.77 | 4.09 | 1.36 | 2.82 | 6.55 | over 25.7 |
| 36,000 keys, quiet, before the last change: typical | 0.20 | 0.35 | 0.11 | 0.40 | 0.67 | 0.13 | 0.19 | 0.53 | 2.6 |
| the slowest 1% | 1.41 | 1.98 | 0.41 | 0.98 | 1.38 | 0.59 | 1.21 | 4.71 | over 9.4 |

The first run is the whole fleet for 15 s. The limit is 0.26 ms, by an earlier estimate: two hops to polling threads take 0.02, one sync beside two other logs 0.2, and the fan-out 0.04. So the typical write takes nine times the limit.

In that run the leader's loop computed for 69% of the time: about 23 in sending to watchers, 15 in sending to followers, 12 in steps, 8 in starting writes to the log, 4 in answers, and the rest in reading. It waited for sockets for the remainder.
A follower's loop computed for 58%. A write to the log was in flight for 74% of the time on the leader, and 79% on a follower.

Of the slowest 1%, 35% met a collection, 32% met a broadcast, 12% had lost a race, and 2% were large. Broadcasts had been about 70% of them before the last change, with fewer keys.

## What stands in the way

1. **The log is 1.0 ms of the typical 2.4.** A write waits for the append in flight, and then for two synced writes, on a disk that three nodes share. [1131](../1131-two-syncs-again.md) says why both stay.
2. **The p99 is the collector's and the broadcast's.** A collection slows 1% of the writes to 5.9 ms in the median. A broadcast takes 12 to 15 ms, and 2% of the writes meet one. It was no quicker with four couriers than with two, so the generator, which reads all 3,000 connections, probably sets its pace.
3. **Between broadcasts the p99 is still 5.7 to 6.7 ms** in quiet runs. Another 2% of the writes lose a race and go round twice, so it cannot be much under twice the median. Half of v0.4.0's p99 needs a median of about 1.5 ms.
4. **The loops poll,** which is most of three cores whatever they have to do. Sleeping loops took 2.6 cores, and their median was 3.2 ms.
