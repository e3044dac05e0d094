# What the fixes cost, 5 January 2027

**A failover stops writes for about 0.4 to 0.5 s longer than it did, and a write takes about 0.6 ms longer.** After a leader's silent death, the
[goal of 1 s](run-2027-01-05-against-etcd.md#when-a-machine-dies) was missed in 6 of 12 deaths, where before it was missed in none.

*Before* is de2a8f9, and *after* is 5189ab6. Later commits, some of which change the protocol, were [measured a day later](run-2027-01-06-what-the-fixes-cost.md). The two builds alternated, three times each, on a
virtual machine with 32 AMD EPYC cores that ran only three nodes, the generator and the emulator with its defaults (50-300 ms a request).
All 18 runs passed [the benchmark's checks](../../bench/README.md#what-is-checked), and all are here, in their order. etcd was not run again.

## Steady load, and a killed leader

This is the full size: 600,000 keys, 3,000 writes a second and 50,000 watchers. Each run has one kill.

    go run ./bench compare --systems cairn --rows steady,kill --duration 20s

| | before | median | after | median |
|---|---|---|---|---|
| steady p99 to the last watcher, ms | 11.7, 9.31, 9.16 | **9.31** | 10.0, 10.2, 10.1 | **10.1** |
| its p50, ms | 2.59, 2.84, 2.62 | **2.62** | 3.32, 3.27, 3.27 | **3.27** |
| its p99.9, ms | 115, 24.0, 28.9 | **28.9** | 19.4, 30.4, 33.4 | **30.4** |
| confirm p50, ms | 2.22, 2.40, 2.24 | **2.24** | 2.89, 2.86, 2.85 | **2.86** |
| confirm p99, ms | 10.3, 7.87, 7.67 | **7.87** | 8.45, 8.75, 8.76 | **8.75** |
| a broadcast to its last watcher, p50, ms | 13.1, 14.3, 14.0 | **14.0** | 15.4, 14.9, 14.9 | **14.9** |
| p99 in the 10 s after the kill, ms | 11.9, 125, 13.7 | **13.7** | 608, 480, 477 | **480** |
| the longest gap between confirmed writes then, ms | 80, 189, 82 | **82** | 642, 529, 515 | **529** |
| CPU of the nodes, cores | 5.24, 5.61, 5.50 | **5.50** | 5.62, 5.47, 5.36 | **5.47** |
| a node's peak memory, GB | 2.68, 2.68, 2.72 | **2.68** | 2.75, 2.68, 2.65 | **2.68** |
| loading the 4 GB, s | 22.4, 22.7, 16.2 | **22.4** | 17.2, 17.8, 20.0 | **17.8** |
| one synced, replicated append on that disk, p50, ms | 0.33, 0.36, 0.33 | **0.33** | 0.36, 0.34, 0.38 | **0.36** |

The steady p99 is within the old range, so these runs show no change in it. The p50 is outside its old range.
A gap under 100 ms holds up less than 1% of the writes of 10 s, and so hardly shows in their p99. The gap is the better measure of the change.
The host kept the cores waiting for 119 s in all during the second run before, and 45 s during the third after. In the other 16 runs of this page it was under 20 s.

## A leader that dies in silence

This is a tenth of the keys and watchers, at the full rate. Each run unplugs the leader twice for each client. No call failed.

    go run ./bench dead --scale 0.1 --rate 3000 --clients package,proxy --faults leader-unplugged --rounds 2 --duration 5s

| | before | median | after | median |
|---|---|---|---|---|
| package `client`: p99 in the next 10 s, ms | 339, 437, 423, 262, 283, 553 | **381** | 1121, 1013, 788, 732, 838, 800 | **819** |
| its write gap, ms | 375, 462, 476, 331, 329, 595 | **419** | 1124, 1024, 816, 773, 835, 828 | **832** |
| its steady p50, ms | 2.88, 2.74, 2.67 | **2.74** | 3.08, 3.58, 3.24 | **3.24** |
| its steady p99, ms | 9.76, 6.05, 6.10 | **6.10** | 6.41, 7.55, 6.91 | **6.91** |
| `cairn proxy`: p99 in the next 10 s, ms | 439, 471, 662, 460, 364, 515 | **466** | 781, 984, 1199, 1082, 1049, 1105 | **1066** |
| its write gap, ms | 435, 448, 599, 429, 339, 492 | **442** | 695, 867, 1057, 939, 934, 936 | **935** |
| its steady p50, ms | 3.45, 3.52, 3.41 | **3.45** | 4.77, 4.31, 4.19 | **4.31** |
| its steady p99, ms | 9.55, 9.59, 60.1 | **9.59** | 13.5, 12.7, 19.1 | **13.5** |

## The storm

This is a quarter of the keys and watchers, at the full rate, with three minutes of history. The leader is killed, and the watchers replay 12 GB.
The storm is timed from the successor's first confirmation, so it leaves out the failover's gap. No run had a further takeover.

    go run ./bench storm --scale 0.25 --rate 3000 --history 3m --parts storm --calm 5s --warm-up 2s

| | before | median | after | median |
|---|---|---|---|---|
| all caught up, s | 5.6, 5.0, 4.4 | **5.0** | 5.6, 5.2, 5.0 | **5.2** |
| the floor, s | 1.5, 1.4, 1.3 | **1.4** | 1.4, 1.3, 1.3 | **1.3** |
| confirm p50, calm, ms | 2.09, 2.18, 1.95 | **2.09** | 2.49, 2.82, 2.46 | **2.49** |
| confirm p99, calm, ms | 4.59, 4.79, 4.12 | **4.59** | 5.11, 6.34, 6.02 | **6.02** |
| confirm p50, storm, ms | 2.49, 2.51, 2.33 | **2.49** | 4.00, 2.99, 2.92 | **2.99** |
| confirm p99, storm, ms | 9.47, 8.70, 13.4 | **9.47** | 20.0, 16.6, 9.08 | **16.6** |
| confirm p99.9, storm, ms | 13.5, 12.8, 45.8 | **13.5** | 54.8, 49.9, 12.4 | **49.9** |
| a node's peak memory, GB | 2.55, 2.59, 2.59 | **2.59** | 2.65, 2.53, 2.65 | **2.65** |
| writing the history's 540,000 writes, s | 14.5, 14.1, 13.2 | **14.1** | 14.1, 14.5, 13.7 | **14.1** |

Catching up takes as long as it did. The p99 in the storm may be worse, but the ranges overlap.

## The likely causes

No fix was measured alone, so these are inferences.

- [R1](../bugs/bug-R1-a-head-that-is-put-back.md): a new leader announces its head before it confirms anything, which takes a put and a read more. At the emulator's delays
  those take 350 ms on average, which is most of what the gaps grew by. The cost follows the bucket's latency.
- [K1](../bugs/bug-K1-a-hiccup-in-an-outage.md): before a silent leader is deposed, a put must show that the bucket works. That partly overlaps the leader timeout, and a killed leader needs no such put.
- [L12](../bugs/bug-L12-the-last-batch.md): the log syncs twice for each batch. One synced append took about 0.35 ms here. A slower disk will pay more.

## Not measured

The most writes a second, a silent death or a storm at full size, an hour of history, a slow bucket, a cluster without voters, and separate machines.
