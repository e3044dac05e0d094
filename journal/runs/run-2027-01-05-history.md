# History and replay, measured

Three nodes, the emulator and all the clients share 24 cores and one disk. The load is the
[benchmark's](../../bench/README.md): 600,000 keys, 4 GB, 3,000 writes a second, caches of 1 GB that start empty, every
event checked. [The storm was measured again](run-2027-01-06-what-the-fixes-cost.md#the-storm) after most of the fixes for correctness. Here the storm, reads and stalls are of ca14c06 on an otherwise idle machine, and every such run is here. The
rest were measured beside other work.

## The storm

The leader is killed, and at its successor's first confirmation 50,000 watchers connect, from all over the history.

    go run ./bench storm --parts lone,storm --warm-up 2s --no-disk-check --cairn-flag=--snapshot-bytes=20000000000
    go run ./bench storm --history 1m    # the second and third with --calm 10s, and no part before the storm

The hour is written in under four minutes, with fewer snapshots than usual so that it fits in 40 GB of disk.

| | aim | an hour | again | a minute | again | again |
|---|---|---|---|---|---|---|
| confirm p99, calm, ms | | 2.7 | 2.8 | 4.3 | 2.6 | 2.5 |
| confirm p99, storm, ms | 3 times calm | **788** | **477** | 11.3 | **9.5** | **10.4** |
| the median quarter second's, after the first 5.5 s | | 7.4 | 7.4 | | | |
| current watchers' p99, ms | as prompt | 788 | 473 | 12.3 | 9.6 | 10.4 |
| reads' p99, ms | | 7.3 | 6.3 | 6.9 | 8.2 | 5.4 |
| writes a second | 3,000 | 3,002 | 3,007 | 2,933 | 2,951 | 2,952 |
| further takeovers | 0 | 0 | 0 | 0 | 0 | 0 |
| all caught up, s | twice the floor; 10 for a minute | **44.3** | **46.6** | 3.5 | 2.6 | 2.5 |
| the floor, s | | 15.6 | 18.2 | 0.9 | 0.7 | 0.5 |
| delivered, GB | | 241 | 242 | 15 | 7 | 7 |
| history read by a node, times | about 2 | 1.07 | 1.07 | 0.93 | 1.08 | 1.02 |
| watchers 5 s behind, current in, s | 2 | 0.77 | 0.09 | 0.10 | 0.07 | 0.05 |
| a node's peak memory, GB | 8 | 7.52 | 7.49 | 7.70 | 7.47 | 7.30 |
| a node's disk at the end, GB | 1, and the log | 0.57 | 0.55 | 1.13 | 0.68 | 0.68 |

In both of those hours, writes stalled for the first four or five seconds while reads did not. In the second, Linux was seen
writing 10 GB of the emulator's dirty pages to the logs' disk just then. A real bucket is elsewhere, so the benchmark now runs
`sync` once the history is written (5f8e30b). Two more hours, with the same node code, on another machine with 32 cores:

| | aim | on a busy host | on a quiet one |
|---|---|---|---|
| confirm p99, calm and in the storm, ms | 3 times | 5.5, 13.6 | 4.8, 8.6 |
| the slowest confirmation, ms | | 54 | 35 |
| current watchers' p99, ms | as prompt | 13.5 | 8.6 |
| all caught up, and the floor, s | twice | **68.9**, 24.5 | **58.2**, 19.3 |
| history read by a node, times | about 2 | 1.09 | 1.07 |
| a node's peak memory, GB | 8 | 7.75 | 7.46 |

The write rate held, and there was no further takeover. So:

- **Confirm p99** is 9 to 14 ms in a storm. That meets the aim in those two hours, but is four times calm on the machine
  whose calm is 2.5 ms. Most of the cores are busy; nodes with machines of their own have not been measured. On ten cores that other work shared, it was [over 100 ms](run-2027-01-06-full-size.md#the-storm).
- **Catching up** from an hour misses its aim, at 2.6 to 3.0 times the floor. The floor uses every core to send one buffer to clients that
  check nothing; here the clients alone take a third of the CPU.

## Reads, stalls and rebuilds

| | aim | measured | |
|---|---|---|---|
| a lone narrow watcher, an hour behind | 5 s | 1.5 s, 1.4 s | met |
| one machine's keys, as they were an hour ago | right | right, in 0.6 s, 1.4 s | met |
| listing 600,000 keys, 500 to a page | 20 s | 10.1 s | met |
| confirm p99 meanwhile | twice calm | 2.7 ms against 4.3 | met |
| 920 wide watchers stop reading for 40 s | no effect | p99 2.6 ms against 4.3, 7.48 GB; current 1.5 s after they resume | met |

A follower is killed and started on an empty disk, under the full load. These runs are from before large values left the heap. A node now votes
once it has the keys, and [takes longer](run-2027-01-05-values.md#other-figures) to be ready with all its values.

    go run ./bench storm --parts rebuild --warm-up 1s --history 3m --calm 3s    # or 1m and 50s, or 10s and 65s

| | aim | 3.1 GB to download | 2.6 GB | 2.35 GB | |
|---|---|---|---|---|---|
| it serves and votes, s | 30 | 4.9 | 3.3, 3.4 | 3.3, 3.2 | met |
| times the download | 2 | 2.9 | 2.5, 2.8 | 3.0, 2.5 | **missed** |
| its peak memory, GB | 8 | 6.7 | 6.7 | 6.5 | met |
| confirm p99 meanwhile, ms | | 5.6 | 6.4, 5.0 | **292**, 6.4 | |
| and before | | 2.7 | 2.9, 2.8 | 3.6, 2.6 | |

About a second of each is round trips, to check the bucket and to become a voter, which is most of what the download
itself takes. The rest is [decompressing, and getting memory](../32-restore-speed.md). The node shares this
machine with the others, and takes many of its cores. In the run with 292 ms, the slowest write took as long as the node's
check of the bucket, 0.67 s, during which its port was bound but did not yet hang up on clients. Two more rebuilds
followed storms above: 2.85 GB in 4.3 s and 2.4 GB in 3.9 s, both 3.3 times the download, with p99s of 7.0 and 5.1 ms.

## Retention

    go run ./bench retention --scale 0.1

Thirty minutes at a tenth of the size, with five minutes' retention, not repeated since 8aa8927. The bucket saws, as snapshots come and go.

| minutes | 1 to 5 | 6 to 10 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 |
|---|---|---|---|---|---|---|
| bucket, GB, at most | 0.66 | 1.04 | 1.39 | 1.48 | 1.51 | 1.50 |
| head, bytes, at most | 4,386 | 5,493 | 4,224 | 4,491 | 4,981 | 5,242 |
| a node's memory, GB, at most | 1.86 | 2.15 | 2.22 | 2.23 | 2.20 | 2.12 |

All three level off. A small store's memory is mostly fixed allowances: up to 1.3 GB of garbage, and recent history.

    go run ./bench retention --duration 6m45s --retention 30s --warm-up 1s --cairn-flag=--delete-grace=20s

At full size, with all 50,000 watchers, a node peaked at 7.33 GB of memory and 0.23 GB of disk.

Housekeeping works in bursts, so the writes due during one can be compared with those due between, whatever else the
machine is doing. At full size, with compactions throughout:

| confirm p99, ms | while a part is compressed and put | while deleting | otherwise |
|---|---|---|---|
| one run of 60 s | 6.2 | 4.6 | 6.2 |
| another | 5.9 | 4.0 | 5.5 |

**In those runs it does not show.** The figures took a patch to the benchmark, whose own go by whole seconds and so mostly compare
other work's bursts: 23.7 against 8.1 ms in one run, 9.8 against 9.1 in the next. The run just above had 101 against 5.4:
one snapshot passed at 5 to 7 ms, and the next began at 3, but its last 13 s had 166, for a reason that was not found.
[The journal](../36-snapshots-beside-writes.md) has the method, and what it cannot see.

## Cost

At S3's list prices, from the emulator's counts. Traffic between zones is [extra](../../docs/operate/sizing.md#cost), as with etcd.

| | puts and lists a second | stored | a month | aim |
|---|---|---|---|---|
| peak, over one whole snapshot cycle (319 s, in an earlier run of that command) | 2.63 | 12.8 MB/s for two hours: 96 GB | **$36.66** | $60 |
| idle and empty, for 20 s (`bench compare --systems cairn --rows idle`) | | | **$4.59** | $5 |
| Cairn's three disks, 20 GB each | | | $4.80 | |
| etcd's three disks, 100 GB each | | | $24 | |

The disks are arithmetic, at gp3's $0.08 a GB-month: etcd's is the least that would hold the same two hours (88 GB of
values), which is far beyond the 8 GB that it recommends. The latest run completed only the short cycle that follows
loading, 78 s with a snapshot in it, which comes to $56.17.

