# Figures of earlier builds

These sections left the manual when the fleet and the target were measured again. "Today" is v0.4.0, or a build shortly before it. 2027-01-10.

## What the bug fixes cost

The two builds took turns, three times each. Only the rate of small writes differs by more than the runs do, and profiles point to the checkpoint on each disk.
In the other sections, "today" is a build from before these fixes. [The journal](980-what-the-fixes-since-v0.4.0-cost.md) has each run.

| | with the fixes | v0.4.0 | command, after `go run ./bench`, with `--warm-up 2s` |
|---|---|---|---|
| steady p99, ms | 8.3 (7.6 to 38) | 10.3 (7.6 to 149) | `compare --systems cairn --rows steady --rounds 1 --duration 10s` |
| steady median, ms | 3.4 (3.0 to 3.4) | 3.9 (3.2 to 4.0) | the same |
| CPU of the three nodes, cores | 4.1 (4.0 to 4.1) | 4.1 (3.6 to 4.7) | the same |
| p99 across a killed leader, ms | 224 (187 to 273); the worst kill 397 | 218 (204 to 219); the worst kill 289 | `failover --calm 0 --faults kill --rounds 3 --tasks 4` |
| most small writes a second, thousands | **186** (185 to 186) | 197 (189 to 202) | `heartbeats --keys 300000 --duration 10s` |

## The fleet

The four took turns, three times each.

| | today | v0.2.0 | v0.1.0 | etcd 3.7 | goal |
|---|---|---|---|---|---|
| p99, ms | 7.5 (7.4 to 7.9) | 8.8 (8.5 to 8.8) | 13.8 (12.8 to 14.1) | 23.6 (23.0 to 27.4) | half of v0.2.0's: **missed** |
| median, ms | 3.0 (3.0 to 3.1) | 3.3 (3.2 to 3.5) | 2.9 (2.8 to 3.2) | 5.5 (5.3 to 5.7) | |
| CPU of the three nodes, cores | 4.0 (3.9 to 4.0) | 5.7 (5.5 to 5.8) | 8.1 (8.1 to 8.7) | 10.9 (10.6 to 11.2) | half of v0.2.0's: **missed** |
| a node's peak memory without the page cache, GB | 2.9 (2.9 to 3.1) | 2.7 (2.7 to 2.8) | 6.1 (6.0 to 6.2) | 2.4 (2.4 to 2.4) | |
| loading the 4 GB, s | 14 (13 to 15) | 18 (17 to 18) | 16 (16 to 16) | 39 (37 to 48) | a quarter of etcd's: **missed** |

```sh
go run ./bench compare --systems cairn,etcd --rows steady --rounds 3 --duration 10s --warm-up 2s    # another build: --cairn-binary FILE
```

With `--rate 15000 --duration 8s`, one run had a p99 of 19 ms, and a write took 680 µs of the nodes' CPU. The goal, half of v0.2.0's 950, is **missed**.
[The journal](751-what-half-the-cpu-would-take.md) says what it would take.

## A million heartbeats

These are compare-and-sets of 100 to 600 bytes on a million uneven keys. Each reaches three watchers. The limit is [the leader's one serial step](741-blocks-for-entries-and-states.md).

| for 10 s | today, in two runs | v0.2.0, in two | etcd 3.7, in one |
|---|---|---|---|
| most writes a second | 184,000 and 200,000 | 57,300 and 55,800 | 16,200 |
| the nodes' CPU for each, µs | 83 and 80 | 287 and 294 | 940 |
| a node's memory, GB | 3.2 | 2.9 | 1.3 |

That meets the goal of three times v0.2.0's rate, for those ten seconds.

| | today, on a quiet host | an earlier build, on a busy host | goal |
|---|---|---|---|
| most writes a second for ten minutes with compactions, in one run each | 199,000, in 4.6 GB; the bucket under 2 s behind | 133,000, in 4.0 GB; the bucket under 2 s behind | 200,000: **missed** |
| p99 at 100,000 a second, in runs of 15 s | 13, 15 and 15 ms | 59 and 226 ms | 25 ms: met on the quiet host, **missed** on the busy one |
| the same, across `kill -9` of the leader | 111, 179 and 266 ms | 269 and 349 ms | 500 ms: met |

```sh
go run ./bench heartbeats --systems cairn,etcd --duration 10s --warm-up 2s
go run ./bench heartbeats --duration 10m --warm-up 2s --cairn-flag=--restore-period=1m    # a shorter period saves disk
go run ./bench heartbeats --duration 15s --warm-up 2s --rate 100000 --kill
```

The quiet host withheld under 1% of the processors' time from [these runs](820-the-last-figures.md#heartbeats), and the busy one 14 to 45%. On a quiet host, earlier builds held 166,000 a second for ten minutes, and had a p99 of 21 ms (21 to 64) at 100,000.

## At ten times the load

The goal is 6,000,000 keys, 30,000 writes a second and 500,000 watchers, with a p99 under 25 ms. It is met at four times the fleet, and **missed** at ten. Each row is one run.

### On one machine

[`go run ./bench target`](../bench/README.md#target) plays the whole goal. One machine **did not hold it**: with 8 of the 40 GB loaded, on a busy host, 7,000 to 17,000 of the 30,000 writes a second were confirmed by the end.
It fell behind at 20,000 too, as did v0.4.0. [Those runs](982-one-command-for-the-target.md) were cut off before their audit and their kill. The rows below are lighter loads, in one zone.

| `go run ./bench fleet --no-disk-check --bucket-dir /dev/shm`, with | p99 | p99.9 | worst | the nodes' cores | a node's memory |
|---|---|---|---|---|---|
| `--scale 4`: 2,400,000 keys, 12,000 writes a second and 200,000 watchers, for ten minutes | 12.7 ms | 39 | 602 | 9.0 | 5.4 GB |
| of those, during the list of all 16 GB, which took 44 s | 13.6 | 20 | 218 | | |
| during snapshots | 13.0 | 20 | 219 | | |
| in the 10 s after each of three compactions | **99** | 271 | 602 | | |
| `--rate 30000 --duration 20s --warm-up 3s`: ten times the writes | 20.2 | 33 | 85 | 14.8 | 3.0 GB |
| `--audience 10 --watch-connections 15000 --duration 20s --warm-up 3s`: ten times the watchers | 16.9 | 26 | 214 | 6.0 | 3.1 GB |

- The machine's memory had been written to once beforehand, since its host backs pages only when they are first used. The generator used its lean client.
- One compaction of the three met a stall, which took that minute's p99 to 38 ms. A broadcast to 12,000 watchers takes 30 ms.
- The 500,000 watchers share half as many connections as the fleet's would, since the generator may open only 20,000 files. Ten times the keys alone was not run.

### In three zones

Three voters and twelve learners had 8 cores, `--memory-bytes 16GiB` and 25 GB of disk each, and were about 2 ms apart. Each of ten generators played a tenth of the load through its own proxy.
The hosts withheld up to half of some nodes' processor time, and the network stalled, so these p99s are mostly the machines'. A range is that of the generators. No answer was wrong.

| to the last watcher | median | p99 |
|---|---|---|
| ten servers with no store: 30,000 writes a second and 500,000 watchers, for 15 s | 3 ms to 2.2 s | 0.7 to 10 s |
| etcd's three nodes: 3,000 a second, 50,000 watchers and 120,000 keys, for 10 s | 19 to 26 ms | 0.29 to 0.35 s |
| the same at 6,000 a second; at 9,000 the p99 is 3.1 s | 56 to 61 ms | 0.51 s |
| 30,000 a second, 500,000 watchers and 480,000 keys, for 12 s | 74 to 82 ms | 0.49 to 0.50 s |
| the same, in the 10 s after the leader is killed | 1.5 to 1.6 s | **3.9 to 4.6 s** |
| after it falls silent | 1.4 to 1.5 s | **4.8 to 6.6 s** |
| in the 5 s after its zone is cut off | 2.8 to 4.4 s | **6.9 to 7.6 s** |
| all 6,000,000 keys at 30,000 a second | | **not held**: about 20,000 were confirmed |
| all of them at 20,000 a second: each of the first four minutes | | 0.11 to 0.81 s |
| the whole ten minutes, with those three faults | 58 to 69 ms | **16 to 48 s** |

- Each takeover stopped writes for 0.9 to 1.4 s. The goals are p99s of 0.25 and 0.5 s. Most of that was [a fault of the benchmark's](781-what-the-records-cost-a-takeover.md).
  With fifteen lightly loaded nodes on one machine, a kill now stops writes for 0.24 s in the median of ten, and 0.33 at worst.
- The 40 GB took 21 of each disk's 25, where [sizing](../docs/operate/sizing.md) asks for 80. By the fifth minute several disks were full, and their nodes read values from the bucket.
  A list of 4 GB had not ended after ten minutes. No node's memory passed 10.8 GB.

```sh
cairn serve --zone ZONE --memory-bytes 16GiB --quota-backend-bytes 100GiB ...    # five in each zone
# on generator N of 10, beside a proxy; --tasks 3 gives the 480,000 keys
go run ./bench load --generators 10 --prefix /gN/ --seed 2 --stock-client=false --rate 2000 --duration 10m \
    --patience 3m --attempt-timeout 3m --endpoints 127.0.0.1:23790
```
