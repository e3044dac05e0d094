# Performance

The figures on this page predate the fixes that made a failover about half a second longer, and a write a little slower: see
[what the fixes cost](run-2027-01-06-what-the-fixes-cost.md).

The number that matters is the p99 from a compare-and-set being due to its **last** watcher having it. The load is
600,000 keys (4 GB), 3,000 writes a second and 50,000 watchers on 3,000 connections: open loop, retries included, every
answer checked ([bench/README.md](../../bench/README.md)).

This page is for one machine. [history.md](../../docs/guide/watches.md) has the storm of watchers that replay history, and
[scaling.md](run-2027-01-05-separate-machines.md) has 15 nodes, separate machines and ten times the load.

The figures below are from before large values left the heap. [The runs since](run-2027-01-05-values.md) show less than half of the memory, a little more
CPU, and a steady p99 that is higher.

## Against etcd

Medians of three runs, with gRPC's stock client. Other tenants took some of the host's processors, so the range is beside each median.

| | Cairn | etcd 3.7.4 | goal | met? |
|---|---|---|---|---|
| steady p99, write to last watcher, ms | 8.8 (5.5-14.9) | 74 (70-102) | a quarter or less | yes |
| p99 in the 10 s after the leader is killed, ms | 152 (13-155) | 3,738 (3,359-4,458) | a tenth or less | yes |
| the longest gap between confirmed writes then, ms | 202 (72-225) | 1,366 (1,274-1,584) | | |
| most writes a second, all watchers attached | 22,800 (18,400-25,200) | 6,700 (6,100-7,500) | 5 times or more | **no** |
| CPU of the three nodes at steady peak, cores | 5.1 (5.1-5.2) | 10.4 (10.4-10.6) | a third or less | **no** |
| loading the 4 GB, s | 13.3 (12.6-16.9) | 44 (40-46) | a quarter or less | **no** |
| memory of a node, GB | 6.5 | 3.1, and the page cache | | |

etcd's figure across a kill depends on the client. It drops the proposals that were on their way to the dead leader, so they wait for
`--attempt-timeout`, which is 2 s here. Its write gap does not depend on the client.

```sh
go run ./bench compare --systems cairn,etcd --rows steady,most,kill --duration 20s --step 4s
```

[The earlier comparison](run-2027-01-04-lean-client.md) used the benchmark's own, cheaper watch client. It also has the burst of
contention, whose goal was missed, the floor, and the gap through each kind of fault.

## When a machine dies

The node with the most clients is *unplugged* (all its packets are dropped) or *paused* (SIGSTOP), under the full load. Each figure is
the p99 to the last watcher for the writes due in the next 10 s, in seconds: the median of ten, and the worst. The goals are 1 s with
no failed call, and 5 s when only the clients are cut off. Every answer was checked, and none was wrong.

| client | leader unplugged | leader paused | follower unplugged | follower paused | only clients cut off | failed calls in a death | write gap, leader unplugged |
|---|---|---|---|---|---|---|---|
| etcd's, with Kubernetes' keepalive | 40.1 (41.5) | | 40.0 (40.6) | | | 17,000 | 0.38 (0.61) |
| package `client`, no rest between deaths | 0.47 (0.62) | | 0.45 (0.71) | | | 0 | 0.47 (0.60) |
| the same, before its clients were kept spread | **1.64** (2.55) | **1.17** (1.40) | **1.23** (1.54) | **1.21** (1.39) | 4.3 (4.8) | 0, but **61** in one of the 50 | 0.51 (0.80) |
| one `cairn proxy` for all, no rest | 0.75 (0.92) | | | 0.72 (0.80) | | 0 | 0.40 (0.55) |
| HAProxy, no rest | 1.50 (2.17) | 1.33 (2.01) | 1.44 (1.80) | 1.30 (1.66) | 1.47 (2.49) | 2,600 | 0.38 (0.54) |
| etcd itself, with Kubernetes' keepalive | 53.8 (57.4) | | | | | 22,000 | 1.27 (1.53) |

- **Package `client` used to crowd the fleet onto one node** after a few deaths, and a few calls failed. [That is mended](../145-clients-that-moved-together.md), and the
  second row has twelve deaths of each kind since. Pauses and cuts were not measured again. The next victim still has about two thirds of the clients.
- **Idle clients slow a takeover.** With 9,000 of them beside the load, two deaths of the leader gave 1.2 s each, with gaps of 0.8 and 0.9 s.
- Empty cells were not measured at full size. The first row and the last two shared their machine with other clusters, in an earlier sitting.
- [scaling.md](run-2027-01-05-separate-machines.md#a-machine-that-dies) has power cuts and partitions on separate machines.

| what it costs | found | goal | met? |
|---|---|---|---|
| the proxy's addition to the steady median, carrying all 50,000 watchers | 0.43, 0.81 and 0.82 ms; HAProxy adds 0.4 | 0.5 ms | **no** |
| the same at a tenth of the size | 0.9 ms | 0.5 ms | **no** |
| the steady p99 through that one proxy | 17-22 ms, against 6-20 without | | |
| its memory when idle | 30-32 MB | 30 MB | **just over** |
| with 50,000 watchers on 3,000 connections | 330 MB and 3.6-3.8 cores | that it can | yes |
| CPU of three nodes with 12,000 idle clients, each with a watch | 0.52 cores, of which 0.20 are there without them | 0.5 | for the clients' share |

The proxy's addition to the median, its p99, its memory and its cores were measured with all the watchers and writes, but with **an eighth of
the keys**, for 8 s. With all the keys, earlier builds of the proxy had a p99 of 27 to 81 ms and took about 5 cores and 400 MB.
The proxy's deaths, and its figure at a tenth of the size, were measured before it limited itself to eight processors.

```sh
go run ./bench dead    # every client and fault; it takes hours, so choose with --clients and --faults
go run ./bench idle
```

The leader timeout is 250 ms. It caused no needless takeover in 30 minutes at 3,000 writes a second, on a tenth of the keys and a machine
with a load average near 95 ([journal/135](../135-the-leader-timeout.md)).

## How it was measured

A virtual machine with 32 AMD EPYC cores and 125 GiB ran the generator, the emulator with its defaults, and three nodes that sync to one
disk. "Most writes" is the best step of 4 s whose p99 stayed under 500 ms, which says nothing of an hour at that rate.
[The record of every run](run-2027-01-05-dead-machines.md) has the commands and the commits.
The log has since gained [a second sync for each batch](../bugs/bug-L12-the-last-batch.md), which these figures lack.
