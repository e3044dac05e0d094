# Large values on the disk, 5 January 2027

These runs followed [the move of large values out of the heap](../200-values-leave-the-heap.md). Three nodes, the emulator and
the generator shared one 32-core machine, with gRPC's stock client, 600,000 keys (4 GB), 3,000 writes a second and 50,000 watchers.
Every answer was checked, and none was wrong. etcd was not run again.

## Against e9d9fb2

The two builds alternated, three times each. The new one is "watch, history: fetch ahead the previous values that a replay's chunks omit".
The host kept this machine's cores waiting for 51 to 449 s in all during each turn, so these figures are noisy. They are in the order of the runs.

    go run ./bench compare --systems cairn --rows steady,kill --duration 20s    # and with --cairn-flag=--memory-bytes=2GiB

| | e9d9fb2 | values on the disk | the same, with 2 GiB |
|---|---|---|---|
| p99 to the last watcher, ms | 9.31, 9.74, 9.01 | **9.82, 17.6, 15.2** | 18.8, 13.1, 13.1 |
| a broadcast to its last watcher, p50, ms | not reported | 15.7, 24.0, 20.1 | 24.9, 20.3, 19.8 |
| p99 across a leader kill, ms | 107, 193, 119 | 26, 204, 48 | |
| CPU of the nodes, cores | 5.4, 6.3, 6.4 | **6.0, 6.2, 7.1** | 6.5, 6.8, 7.1 |
| a node's peak memory, GB | 6.3, 6.6, 6.5 | 2.9, 2.6, 2.7 | 1.2, 1.3, 1.2 |
| MB a second between nodes | 18.7, 18.6, 18.6 | 18.9, 18.5, 18.6 | 18.4, 18.6, 18.7 |

A node also leans on the page cache for its 2.1 to 2.4 GB of cached values. No run of a cluster withheld that.

**The steady p99 is worse than it was.** It was [level](../200-values-leave-the-heap.md#what-it-cost-and-our-wrong-guesses) until the lane for
a rare crowd was [removed](../220-what-was-bought-for-the-benchmark.md#later-the-lane-and-huge-pages-by-themselves). That raised it from about 7 to 10 ms on a
quiet machine, and cut a broadcast's time from 39 to 15 ms.

## Other figures

| | | runs |
|---|---|---|
| [heartbeats alone](../210-one-key-for-each-node.md), writes a second | 75,400 to 79,500, from 52,600 to 54,300 | three pairs |
| the storm with 2 GiB and two minutes of history | all caught up in 6.7 s, within 1.48 GB; confirm p99 was 481 ms, which includes the takeover | one |
| a paged list of everything with 2 GiB | 13.5 s; confirm p99 went from 3.0 to 3.5 ms | one |
| an empty node of 2 GiB is ready, with all its values | 17.8 s, where e9d9fb2 took 7 s on another machine | one |
| [6,000,000 keys and 500,000 watchers](../215-six-million-keys.md) on separate machines with 12 GiB | 12,000 writes a second held; p99 was 0.57 s across the death of the leader's machine | one |

    go run ./bench heartbeats
    go run ./bench storm --history 2m --parts list,storm,rebuild --stock-client --cairn-flag=--memory-bytes=2GiB

## Goals that are not met

- Steady p99 of an eighth of etcd's, and CPU of a third. The most writes a second with all watchers attached was not measured again.
- 100,000 heartbeats a second, and 30,000 writes a second at ten times the size.
- Half the bytes for each write. Those between nodes are unchanged. Those to the bucket are [about two thirds](../203-fewer-snapshots.md) at 4 GB.
- The storm with an hour of history was not run, and the cause of its slow writes is still not known.
