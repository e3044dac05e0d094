# What the fixes cost, 6 January 2027

**A failover stops writes for 0.5 to 0.7 s longer than at de2a8f9, and a write takes about 0.7 ms longer.** The commands are those of [a day earlier](run-2027-01-05-what-the-fixes-cost.md), when it was a little less.

*Before* is de2a8f9. The builds alternated, three times each, on a virtual machine with 32 AMD EPYC cores. Every run passed [the benchmark's checks](../../bench/README.md#what-is-checked), and all are here, in their order.
Each section names its commits, and only one fix was measured alone.

## Steady load, and a killed leader

At full size. *After* is d587957. The host kept the cores waiting for 24, 14 and 2 s in all before, and for 70, 7 and 66 s after.

| | before | median | after | median |
|---|---|---|---|---|
| steady p99 to the last watcher, ms | 12.1, 9.71, 8.78 | **9.71** | 11.6, 10.8, 11.1 | **11.1** |
| its p50, ms | 2.81, 2.79, 2.62 | **2.79** | 3.52, 3.43, 3.72 | **3.52** |
| confirm p50, ms | 2.38, 2.37, 2.23 | **2.37** | 3.05, 2.98, 3.22 | **3.05** |
| confirm p99, ms | 10.6, 8.19, 7.30 | **8.19** | 10.1, 9.24, 9.78 | **9.78** |
| p99 in the 10 s after the kill, ms | 59.3, 43.4, 12.2 | **43.4** | 729, 895, 668 | **729** |
| the longest gap between confirmed writes then, ms | 136, 124, 79 | **124** | 747, 914, 707 | **747** |
| CPU of the nodes, cores | 5.80, 5.76, 5.61 | **5.76** | 5.63, 5.73, 5.87 | **5.73** |
| a node's peak memory, GB | 2.78, 2.71, 2.76 | **2.76** | 2.71, 2.74, 2.77 | **2.74** |

The likeliest cause of the longer gap is [R1's third fix](../bugs/bug-R1-a-head-that-is-put-back.md#the-third-fix), by which a winner reads the records again as it announces itself.

### The later fixes

The same command, at 785a99f and 1d9c59d. The host kept the cores waiting for 2, 122 and 41 s before, and for 31, 69 and 16 s after. Each median after is within the range before, or a little better.

| | before | median | after | median |
|---|---|---|---|---|
| steady p99 to the last watcher, ms | 12.8, 16.3, 11.0 | **12.8** | 10.8, 11.9, 10.1 | **10.8** |
| confirm p50, ms | 2.88, 3.91, 3.16 | **3.16** | 3.14, 3.34, 2.83 | **3.14** |
| p99 in the 10 s after the kill, ms | 743, 535, 530 | **535** | 506, 570, 587 | **570** |
| the longest gap between confirmed writes then, ms | 760, 562, 567 | **567** | 549, 619, 626 | **619** |
| a node's peak memory, GB | 2.62, 2.74, 2.74 | **2.74** | 2.70, 2.73, 2.70 | **2.70** |

Without a quorum they cost more: at 2 s a put, [a failover takes 4 s longer](../bugs/bug-R10-a-third-bid.md).

### The last commit

The same command, at de2a8f9 and 723c9f7, after which the product did not change. The host kept the cores waiting for 30, 24 and 20 s before, and for 32, 21 and 56 s after.

| | before | median | after | median |
|---|---|---|---|---|
| steady p99 to the last watcher, ms | 19.8, 10.1, 10.8 | **10.8** | 11.7, 12.8, 11.0 | **11.7** |
| confirm p50, ms | 2.59, 2.40, 2.66 | **2.59** | 3.30, 3.43, 3.17 | **3.30** |
| p99 in the 10 s after the kill, ms | 47.5, 15.2, 37.4 | **37.4** | 820, 613, 621 | **621** |
| the longest gap between confirmed writes then, ms | 126, 84, 112 | **112** | 852, 653, 654 | **654** |
| CPU of the nodes, cores | 5.94, 5.77, 6.02 | **5.94** | 5.81, 6.02, 5.79 | **5.81** |
| a node's peak memory, GB | 2.66, 2.75, 2.81 | **2.75** | 2.73, 2.71, 2.71 | **2.71** |

### A checksum on every put

The same command, at 2b1ef41 and 6d52952, which differ by [J27's fix](../bugs/bug-J27-a-put-that-changed-on-the-way.md) alone. The host kept the cores waiting for 17, 30 and 12 s before, and for 12, 40 and 1 s after. Each median after is within the range before.

| | before | median | after | median |
|---|---|---|---|---|
| steady p99 to the last watcher, ms | 14.2, 11.8, 10.8 | **11.8** | 10.1, 11.2, 11.8 | **11.2** |
| p99 in the 10 s after the kill, ms | 530, 593, 715 | **593** | 596, 680, 613 | **613** |
| the longest gap between confirmed writes then, ms | 576, 628, 757 | **628** | 636, 657, 652 | **652** |
| CPU of the nodes, cores | 5.78, 5.95, 5.90 | **5.90** | 5.89, 5.98, 5.95 | **5.95** |

## A leader that dies in silence

At a tenth of the keys and watchers, and the full rate. *After* is 5e4aaf8. No call failed.

**This machine was starved.** The host kept its cores waiting for 34, 320 and 700 s in all before, and for 352, 385 and 811 s after, in runs of about 105 s. The gaps mostly wait for the bucket, and so suffer least.

| | before | median | after | median |
|---|---|---|---|---|
| package `client`: p99 in the next 10 s, ms | 349, 423, 495, 372, 645, 488 | **456** | 953, 1021, 1205, 1123, 1018, 1340 | **1072** |
| its write gap, ms | 377, 462, 503, 403, 501, 420 | **441** | 891, 969, 1102, 1090, 921, 1153 | **1030** |
| its steady p50, ms | 3.38, 3.36, 4.87 | **3.38** | 5.65, 8.80, 16.3 | **8.80** |
| `cairn proxy`: p99 in the next 10 s, ms | 418, 479, 504, 597, 605, 552 | **528** | 1036, 1065, 2048, 1885, 1944, 2796 | **1915** |
| its write gap, ms | 391, 406, 405, 442, 337, 393 | **399** | 818, 872, 1077, 919, 984, 1037 | **952** |
| its steady p50, ms | 4.46, 13.3, 23.0 | **13.3** | 8.66, 22.2, 39.8 | **22.2** |

The steady figures are worse after in every pair. On the quieter machine above the difference is 0.7 ms, so most of this is probably the host's, but these runs cannot show that.

### Again, on a quieter machine

*After* is 6b0235e, and each figure is the mean of a run's two deaths. No call failed. The host kept the cores waiting for 169, 2 and 4 s before, and for 4, 4 and 2 s after.

| | before | median | after | median |
|---|---|---|---|---|
| package `client`: p99 in the next 10 s, ms | 342, 490, 381 | **381** | 904, 1065, 959 | **959** |
| its write gap, ms | 360, 510, 423 | **423** | 889, 1059, 948 | **948** |
| its steady p99, ms | 17.8, 7.12, 6.13 | **7.12** | 8.21, 7.44, 7.28 | **7.44** |
| `cairn proxy`: p99 in the next 10 s, ms | 479, 379, 552 | **479** | 1173, 1312, 1304 | **1304** |
| its write gap, ms | 419, 353, 512 | **419** | 1015, 1133, 1135 | **1133** |
| its steady p99, ms | 13.2, 9.16, 11.2 | **11.2** | 12.1, 12.8, 12.1 | **12.1** |

The worst single death had a p99 of 623 ms before, and of 1,529 ms after.

## The storm

At full size, with an hour of history. The leader is killed, and 50,000 watchers replay 243 GB. *After* is 24aec65. The host kept the cores waiting for 21 to 54 s in each run of about 450 s. No run had a further takeover.

    go run ./bench storm --parts storm --warm-up 2s --no-disk-check --cairn-flag=--snapshot-bytes=20000000000

| | before | median | after | median |
|---|---|---|---|---|
| all caught up, s | 60.0, 60.0, 60.5 | **60.0** | 61.3, 61.5, 59.6 | **61.3** |
| confirm p50, storm, ms | 2.58, 2.60, 2.39 | **2.58** | 3.12, 3.09, 3.04 | **3.09** |
| confirm p99, calm, ms | 9.80, 4.39, 5.47 | **5.47** | 7.48, 6.33, 6.06 | **6.33** |
| confirm p99, storm, ms | 9.10, 8.28, 8.71 | **8.71** | 8.99, 8.77, 8.70 | **8.77** |
| the slowest confirmation in the storm, ms | 32, 31, 117 | **32** | 27, 40, 44 | **40** |
| a node's peak memory, GB | 3.30, 3.03, 3.09 | **3.09** | 3.09, 3.06, 3.21 | **3.09** |

The storm is timed from the successor's first confirmation, so it leaves out the failover's gap.
