# On separate machines, and at ten times the load

The figures on this page predate the fixes that made a failover about half a second longer, and a write a little slower: see
[what the fixes cost](run-2027-01-06-what-the-fixes-cost.md).

| asked | found |
|---|---|
| Steady p99 at the fleet's load, a quarter of etcd's | **Not shown.** The machines' own stalls set the p99 of both: 36-83 ms against 87-343. |
| Across a leader's kill, a tenth of etcd's | In two sets of three: 0.5, 1.0 and 2.0 s against 6.9, 18.6 and 4.6 s. |
| A machine that loses its network or its power costs its clients under a second | In the median, with package `client` or the proxy: [0.2 to 0.8 s](#a-machine-that-dies). The worst was 2 s. |
| 15 nodes | They work. A confirmation's median goes from 4.0 to 5.9 ms. |
| 6,000,000 keys, 30,000 writes a second, 500,000 watchers, a death at peak | **Missed.** The keys and watchers fit nodes of 12 GiB. 12,000 a second hold, with a p99 of 0.57 s across the leader's death ([journal/215](../215-six-million-keys.md)). |

Every run that came to its end passed all of [the benchmark's checks](../../bench/README.md#what-is-checked), the
overloaded ones too. Apart from those with a machine that dies, they used the benchmark's own watch client (`--stock-client=false`).

## The machines

Each node had a virtual machine with 8 AMD EPYC cores and 32 GB, and each generator one with 5 to 8 cores; the emulator had its
defaults and a machine of its own. A sync took 0.2-0.6 ms. They were measured twice, hours apart, and the figures of the two
sittings can't be compared.

**The network was a tunnel, far worse than a data centre's**, and used 0.6-1.7 of a node's cores. It lost packets, and some
links stalled for seconds. Against the benchmark's floor, which has no log and no replicas, the fleet's load had a median of
1.8-3.9 ms but a p99 of 202 to 1,635 ms.

| | first sitting | second |
|---|---|---|
| round trip, with no delay added | 0.8-1.1 ms | about 2 ms |
| one TCP connection, with no other load | 166 MB/s | 57-341 MB/s |
| time that a machine's cores waited for its host | not noted | up to 48% |

So trust comparisons made on the same machines, and take steady tails from [runs on one machine](run-2027-01-05-against-etcd.md).

## The fleet's load, against etcd 3.7.4

```sh
go run ./bench load --endpoints a:2379,b:2379,c:2379 --duration 40s --takeover    # strike the leader when it says so
```

In the second sitting three sets of three machines each ran etcd and then Cairn at f496253, once, on fresh data:

| | Cairn | etcd |
|---|---|---|
| write to last watcher, median, ms | 9.8, 8.6, 9.9 | 12.2, 17.3, 13.1 |
| p99 | 36, 83, 78 | 94, 343, 87 |
| p99 in the 10 s after the leader is killed | 513, 1,044, 2,045 | 6,950, 18,641, 4,612 |
| longest gap then | 115, 92, 295 | 1,182, 1,352, 1,118 |
| cores, three nodes together | 3.3, 4.2, 3.9 | 7.1, 7.0, 7.0 |
| resident memory of a node, GB | 5.8-6.2 | 3.9-4.9 |
| loading 4 GB, s | 24, 30, 26 | 52, 63, 84 |

Cairn's p99 across a kill is several times what it was in the first sitting, though its gap is no longer. We did not
find out how much of that is the machines.

### The first sitting

Six sets of three machines each ran Cairn, etcd, and Cairn again, on fresh data, for 60 s. Milliseconds from a write
being due to its last watcher having it, as median / p99:

| set | Cairn, a21135e | etcd | Cairn, cdb92bb |
|---|---|---|---|
| 1 | 5.0 / 49 | 5.5 / 56 | 4.2 / 25 |
| 2 | 3.7 / 21 | 5.1 / 25 | 4.0 / 21 |
| 3 | 4.1 / 585 | 5.4 / 827 | 4.1 / 24 |
| 4 | 5.3 / 53 | 6.4 / 65, and later 6.9 / 79 | 4.9 / 38 |
| 5 | 4.3 / 74 | 5.1 / 60 | 4.7 / 394 |
| 6 | 4.4 / 214 | 6.0 / 37 | 4.4 / 34 |
| cores, three nodes together | 3.8-4.7 | 4.9-5.6 | 3.7-3.9 |
| resident memory of a node, GB | 6.1-6.5 | 3.1-3.6, and the page cache | 5.7-6.5 |
| loading 4 GB, s | 23-52 | 35-47 | 25-52 |

Then sets 1 to 3 had their leader killed, and sets 4 to 6 had its machine go silent and lose power. In seconds, for the
writes due in the next ten:

| | Cairn, a21135e | etcd | Cairn, cdb92bb |
|---|---|---|---|
| **kill**: p99 to the last watcher | 0.98, 0.72, 0.81 | 2.84, 3.20, 2.57 | **0.17, 0.14, 0.28** |
| p99 to confirm | 0.69, 0.64, 0.73 | 2.38, 2.24, 2.26 | 0.11, 0.11, 0.25 |
| longest gap | 0.68, 0.57, 0.59 | 1.35, 1.37, 1.17 | 0.14, 0.16, 0.27 |
| **power loss**: p99 to the last watcher | | 33, 129, 31 | 24, 29, 21 |
| p99 to confirm | | 4.0, 123, 4.0 | 4.0, 4.0, 4.0 |
| longest gap | | 1.36, 89, 1.63 | 0.62, 0.65, 0.60 |

Between Cairn's two commits the heap moved into huge pages, so that a killed process's sockets close at once; sets 1 to 3
also had them turned on for the whole machine then. Why one etcd cluster stood still for 89 s was not found out. Cairn's first
three power losses, and one of etcd's, were spoiled by mistakes in measuring, and run again.

**After a power loss it was the clients that were slow.** A request sent to the dead machine waited out its 2 s timeout, and a
watcher there waited for an unanswered ping. That is still so for an ordinary client, but not for those below.

## A machine that dies

A third sitting had nodes of 6 cores, the fleet's full load, and [package `client` or the proxy](../../docs/guide/clients.md). The figures are in seconds: the
median, and the worst. No call of Cairn's clients failed, no answer was wrong, and there was no needless takeover.

| | deaths | p99 to the last watcher over the next 10 s | write gap |
|---|---|---|---|
| package, the leader's machine cut off | 9 | 0.74 (1.24) | 0.44 (0.59) |
| package, the leader's power cut | 8 | 0.83 (1.99) | 0.44 (0.46) |
| package, a follower's power cut | 8 | 0.21 (0.67) | 0.04 (0.07) |
| proxy, at 0.3 of the size, the leader's power cut | 9 | 0.35 (0.43) | 0.37 (0.47) |
| etcd with Kubernetes' keepalive, the leader's machine cut off | 1 | 45, and 22,303 calls failed | 1.8 |

Four of the leader's 17 deaths missed the goal of one second. The same machine died each time and a client does not move back, so only
the first death in each row is sure to have hit a third of the clients. [The record](run-2027-01-05-dead-machines.md) has each one.

## Fifteen nodes

In the first sitting: the fleet's load for 30 s, with writes sent to the three voters, and the watchers on the learners if there are any.
Median / p99 in ms:

| nodes | commit | confirm | last watcher | loading |
|---|---|---|---|---|
| 3 | ecb9085 | 4.0 / 18 | 5.8 / 36 | 21 s |
| 15 | ecb9085 | 5.9 / 15 | 8.0 / 32 | 37 s |
| 15, uncompressed | 60d6b93 | 6.7 / 20 | 8.2 / 99 | 81 s |

No commit waits for a learner, but the leader's twelve more copies of each entry share its link with the voters'.

## Ten times the load

[journal/215](../215-six-million-keys.md) has the runs with all 6,000,000 keys. Those below are from when values were in memory, and had more learners.

Eight generators together attach 500,000 watchers on 30,000 connections to ten learners, and write to them too. `--tasks` gives
each of the 120,000 machines 13 keys, 10 GB in all, and leaves the values and the ten deliveries a write as they were. The full
6,000,000 keys fit neither the nodes' memory nor the emulator's disk.

```sh
GOGC=40 cairn serve --replicas 5 --recent-bytes 2GiB ...    # five voters, then ten learners
# on generator N of 8
go run ./bench load --generators 8 --prefix /gN/ --scale 1.25 --tasks 12 --rate 2500 --then 3125,3750 \
    --duration 15s --takeover --endpoints LEARNERS
```

**Those settings are for this size.** Five voters make four [relays](../../internal/replication/protocol/relay.go). The default `--recent-bytes`
is two seconds of such a load, and a learner that falls further behind must go to the bucket. With the default `GOGC` the
leader collects every 3 or 4 s. Together they took a node from 12-14 GB of memory to 16-18.

The same machines ran the build from before [overload was handled](../57-overload.md) and the one after, with the
same settings. Writes confirmed a second, then the worst generator's median / p99 to the last watcher in ms. A step of 15 s is short.

| offered | before, 8aa8927 | after, b7d87f9 |
|---|---|---|
| 20,000 | 19,267; 1,195 / 3,508 | 20,099; 50 / 1,176 |
| 25,000 | 14,436; 4,082 / 29,408 | 24,490; 219 / 1,435 |
| 30,000 | 11,810; 6,473 / 26,767 | 26,451; 1,735 / 5,956 |
| 30,000, in a run of its own | | 23,480; 2,910 / 11,498 |
| needless takeovers | 6 | 0 |
| loading 10 GB | 109 s | 75 and 77 s |

Those two runs ended with a kill of the leader. In the next ten seconds:

| offered | longest gap | confirmed a second | confirm, ms | last watcher, ms |
|---|---|---|---|---|
| 20,000 | 0.18 s | 19,983 | 35 / 326 | 51 / 410 |
| 30,000 | hidden by late answers, so the ten seconds may be misplaced | 24,392 | 1,025 / 9,064 | 3,181 / 10,426 |

Eight more runs on the way there, most of them worse, are in [journal/58](../58-off-the-leaders-link.md), and the first
sitting's in [journal/56](../56-what-gives-way.md).

### How watch capacity grows

Holding a watcher costs little; deliveries cost. In the first sitting, at 10,000 writes a second, two learners carried all
500,000 watchers and all the writers, 50,000 deliveries a second each, on about 2.5 cores; twice that was too much for them. In the
second, 45,000 each filled their links. So count on **30,000 to 50,000 deliveries a second for each 8-core learner** on a
network like this one, and a capacity that grows in step with learners. Under such a load the leader sends entries to its voters
only, so each learner costs a voter one more copy of the stream. Every node holds every key, so learners add no room for data.

### What gives way first

1. **A learner's link.** At 30,000 a second every node must receive about 55 MB/s, which is most of what the slower of these links
   carried with nothing else on them. Such a learner falls behind, with its watchers and its writers, and their retries add to the load.
2. **The leader's step.** Writes are decided one at a time, in about 30 µs each with this many keys. At 26,500 a second that took
   four fifths of a core, so no network would have allowed much over 30,000 on these processors.
3. **Past the limit it levels off.** The leader stays, and after 1.5 s refuses what it has not reached with `too many requests`.
   But nothing slows writers down for a learner's sake, so watchers go on falling behind until the load does. Leave a quarter
   of the measured limit spare.
