# Figures of the builds between v0.4.0 and the last timings

This was the manual's page on performance until 2027-01-10. Its figures are of several builds, and "this build" and "today" mean the newest when each was taken.
[The manual](../docs/performance.md) now has those of one build.

The figure that matters is the p99 from a compare-and-set being due to its **last** watcher having it. Unless a row says otherwise, the load is
*the fleet*: 600,000 keys (4 GB), 3,000 writes a second and 50,000 watchers on 3,000 connections. It is open loop, retries count, and
[every answer is checked](../bench/README.md#what-is-checked).

One virtual machine, with 32 EPYC cores and 128 GB, runs three nodes, the emulator and the generator. The nodes sync to one disk, and the emulator has its defaults:
50 to 300 ms a request, of which 1% fail. Nothing has been measured against a cloud's object store.

The host has other tenants, and the p99s of identical runs have differed by a factor of two or more. A figure with a range is a median.
In the first section this build took turns with v0.4.0 three times. The later sections are of earlier builds unless they say otherwise.
[The journal](1074-figures-of-earlier-builds.md) compares those with etcd, whose p99 for the fleet was 23.6 ms.

## The fleet

These runs have a seventh of the keys, or a tenth for the faults, and all the writes and watchers.

| | this build | v0.4.0 |
|---|---|---|
| median, ms | 2.3 (2.2 to 2.6) | 3.0 (2.8 to 5.4) |
| p99, ms | **9.7** (7.6 to 9.8) | 7.6 (7.5 to 15.8) |
| CPU of the three nodes, cores | 3.1 (3.1 to 3.2) | 3.7 (3.7 to 4.0) |
| in three zones: median, ms | **3.7** (2.9 to 3.8) | 3.3 (3.3 to 4.1) |
| in three zones: p99, ms | **10.7** (9.1 to 12.2) | 8.6 (8.3 to 10.6) |
| bytes between zones, for each write | 3,240 (3,240 to 3,250) | 3,260 (3,250 to 3,260) |
| MB a second to the bucket, in one run of five minutes with few watchers | 7.1 | 9.8 |
| p99 across a killed leader, through a proxy, ms | 356 (325 to 419) | 333 (284 to 452) |
| p99 across a paused leader, through a proxy, ms | 539 (504 to 647) | 552 (547 to 562) |
| most small writes a second, thousands | 232 (177 to 242) | 199 (150 to 206) |
| CPU for each of those, µs | 67 (62 to 73) | 76 (73 to 84) |

The goals are half of v0.4.0's median and p99, 0.6 of its cores, and 400,000 small writes a second. All are **missed**, and [the p99 is worse](1130-one-loop.md#what-the-p99-pays-for) than it was.

```sh
go run ./bench fleet --list-after 0 --compact-every 0 --duration 8s --warm-up 2s --tasks 6    # and --zones x,y,z
go run ./bench failover --calm 0 --tasks 4 --rounds 2 --lasting 1500ms --warm-up 1s --proxy --faults kill,pause
go run ./bench heartbeats --keys 300000 --duration 6s --warm-up 2s    # another build: --cairn-binary FILE
```

## At ten times the load

The target is 6,000,000 keys, 30,000 writes a second and 500,000 watchers, in three zones. The goals are a p99 of 25 ms, and of 0.5 s in the 10 s after the leader is killed.

### On one machine

The nodes and the generator keep 26 of the machine's 32 cores busy. Only 2 of the 40 GB are loaded, though every later write is whole. Each run measures 15 s with compactions, and then kills the leader.
The columns are from separate sets of runs, and the second is of an earlier build. In the last two, each process was held to ten processors at the full rate.

| | with the defaults | with `GOMAXPROCS=10` | v0.4.0, likewise |
|---|---|---|---|
| **30,000 a second, with the nodes' files in memory:** median, ms | 36 (24 to 54) | 15 (15 to 16) | 41 (27 to 893) |
| p99, ms | **177** (86 to 209) | **97** (89 to 121) | 184 (125 to 9,631) |
| p99 after the kill, ms | not measured | 378 (355 to 481) | 6,669, 7,254, and one that did not recover in time |
| CPU of the three nodes, cores | 18.8 | 19.1 | 18.3 |
| bytes between zones, for each write | not measured | 5,020 | 7,260 |
| **15,000 a second, on the disk, in one run with the defaults:** median; p99, ms | not measured | 5.4; 14 | 8.1; 26 |
| p99 after the kill, ms | not measured | 337 | 1,417 |

```sh
T="target --duration 15s --list-after 0 --compact-every 6s --stored-gb 2 --warm-up 3s --bucket-dir /dev/shm"
go run ./bench $T --dir /dev/shm    # and GOMAXPROCS=10, with --cairn-env GOMAXPROCS=10
go run ./bench $T --rate 15000
```

- A machine that is this full has no slack. Of [six runs with the defaults](1122-as-many-processors-as-the-load-needs.md), one fell behind.
- A slightly earlier build listed every key in 59 s, during snapshots, at 15,000 writes a second. The p99 was 22 ms, and a node's memory peaked at 9.8 GB.
- With 10,000,000 small keys and 30,000 writes a second, the p99 was 8.6 ms in one run of 20 s, and 249 ms across a kill. A node took 9.5 GB of its 16 GiB.

```sh
go run ./bench heartbeats --keys 10000000 --rate 30000 --duration 20s --compact-every 8s --kill --zones x,y,z --cairn-flag=--memory-bytes=16GiB
```

### On nine machines

Three full and six [light](../docs/operate/sizing.md#light-nodes) nodes had 8 cores, 32 GB of memory and 24 GB of disk each, in three zones that were 2 ms apart. They held all 40 GB and 500,000 watchers. Each light node shared its machine with a generator.
**Both goals are missed.** These virtual machines could not show the first, since a server with no store has a p99 of 59 ms on them.

This is the best of [five runs](1120-the-whole-target-on-nine-machines.md), on the nine quietest of thirteen machines. One machine's host withheld 40% of its time, so its generator fell behind after 72 s, and ran out of memory after five minutes.
From there on the figures are of the other five, whose audits passed. No compaction ran.

| writes a second | median | p99 |
|---|---|---|
| 15,000, for 30 s | 16 ms | **101 ms** |
| about 29,500, for five minutes with lists and a snapshot of all the data | 50 ms | **968 ms** |
| 25,000, for five minutes with lists | 25 ms | **131 ms** |
| 37,500, for 15 s; one generator fell behind | 119 ms | **14 s** |

| at 25,000 a second, in the 10 s after | longest gap between writes | median | p99 |
|---|---|---|---|
| the leader is killed | 0.53 s | 1.1 s | **10.8 s** |
| the leader is paused | 0.63 s | 0.10 s | **1.4 s** |
| the leader's zone is cut off, for the clients outside it | 0.87 s | 0.20 s | **3.1 s** |
| all three voters lose power, and start again | about 9 s | | about 15 s |

- Writes to the hottest keys make much of these p99s. Each key takes one compare-and-set for each round trip, so they are the last to catch up.
- Loading the 40 GB took 111 s. A list of a million keys through a light node took 133 to 450 s.
- The leader used 3.4 cores, the other voters 2.9 and a light node 3.4. A voter's values took 24 GB of disk at most, which was all that it had, and a light node's 2.8 GB. No node's memory passed 11.5 GB.

[The benchmark's README](../bench/README.md#the-target-on-many-machines) has the commands.

## When a machine dies

Each figure is the median, and then the worst, in seconds. A machine that is *unplugged* loses every packet, so no connection closes.
A p99 is of the writes that were due in the 10 s after an unplugging, or in the 3 s or so after a kill.

| the leader | deaths | p99 | longest gap between writes | v0.2.0's p99, from other runs | goal |
|---|---|---|---|---|---|
| is killed | 12 | 0.19; 0.30 | 0.20; 0.31 | 0.73; 0.95 | 0.25: met in 11 |
| is unplugged, behind `cairn proxy`; no call failed | 6 | 0.39; 0.63 | 0.38; 0.57 | 1.2; 1.5 | 0.5: met in 5 |
| is killed while puts take 2 s | 3 | 3.0; 3.2 | 2.9; 3.1 | 3.9 | 2.5: **missed** |
| is paused for 20 s; it uploaded nothing on waking | 1 | 20, as stock clients' watchers wait for it | 0.42 | | |
| is stopped with all the others, to upgrade from v0.2.0 | 1 | 13 | 11 | | |
| gives way to upgraded nodes, from v0.4.0, with a fifth of the keys on a busy machine | 5 | 5.0; 18 | 2.4; 3.6 | | a gap of 3: met in 3 |

```sh
go run ./bench failover --calm 0 --faults kill,kill-slow-puts
go run ./bench dead --clients proxy --faults leader-unplugged
go run ./bench failover --calm 0 --rounds 1 --faults pause --lasting 20s
go run ./bench failover --calm 0 --rounds 1 --faults upgrade --cairn-binary OLD
```

All but the first of these have a tenth of the keys (`--tasks 4`).

| the leader | deaths | p99 | gap | goal | command, after `go run ./bench` |
|---|---|---|---|---|---|
| is stopped, as in a rolling restart | 6 | 0.32; 1.0 | 0.19; 0.20 | a gap of 0.2: met in the median | `failover --faults restart` |
| is unplugged, with package `client`; no call failed | 3 | 0.45; 0.66 | 0.51; 0.56 | 0.5: met in the median | `dead --clients package --faults leader-unplugged` |
| is unplugged with its zone, behind the proxy | 9 | 0.40; 0.76 | 0.43; 0.63 | 0.5: met in the median | `dead --clients proxy --faults zone-unplugged --nodes 5 --replicas 5 --zones x,x,y,y,z` |
| is paused while puts take 2 s, behind the proxy, with [`--succession`](../docs/operate/settings.md#succession) | 6 | 0.31; 0.41 | under 0.26 | 0.5: met | `failover --proxy --faults pause-slow-puts --cairn-flag=--succession=auto`, or `always` |
| the same, while the bucket is down | 6 | 0.50; 0.61 | under 0.26 | 0.5: **missed** in 3 | the same, with `pause-outage` |

| other clients, with the leader unplugged: `go run ./bench dead` | median p99 | failed calls |
|---|---|---|
| any, through HAProxy | 1.5 s | those in flight |
| etcd's, with Kubernetes' keepalive | 40 s | 17,000 |
| the same, against etcd itself | 54 s | 22,000 |

- etcd's p99 across a kill is 8.7 s. It drops the proposals that were on their way to the dead leader, so they wait for the client's timeout of 2 s.
- A takeover sends eight copies of each request, and the emulator draws their latencies independently. A real store will gain less from that.
- Catching up needs spare CPU. Where the host withheld a third of it, a kill's p99 was up to 6.5 s.
- A node that half works [takes longer to notice](../docs/guide/clients.md#when-a-node-is-left), and thousands of idle clients slow a takeover.

## A storm of watchers

The leader is killed, and at its successor's first confirmation every watcher resumes from a revision somewhere in the history. Each column is one run, from before values were packed. A packed value takes about three times as long to unpack, so expect a storm to need more CPU.
The goal that a write's p99 at most triples is met for an hour's history, and **missed** in short storms. The goal that the last watcher is current within twice the time that the bytes alone take is **missed** for the hour.

| | the fleet | the same | four times the fleet |
|---|---|---|---|
| history | an hour | 8 minutes, on a tenth of the keys | 100 s, on a tenth of the keys |
| bytes replayed | 239 GB | 33 GB | about 36 GB |
| time until the last watcher is current | 45 s | 8.3 s | 11.6 s |
| what the bytes alone take | 17 s | 3.1 to 4.6 s | not measured |
| p99 to confirm a write, before the storm | 6.2 ms | 4.8 ms | 7.6 ms |
| the same, during the storm | 9.4 ms | 28 ms | 55 ms; 286 in an older run |
| the slowest write in the storm | 38 ms | 72 ms | 204 ms |
| a node's peak memory | 3.4 GB | 3.6 GB | 5.1 GB in that older run |

```sh
go run ./bench storm --parts lone,storm --calm 5s --no-disk-check --bucket-dir /dev/shm --cairn-flag=--snapshot-bytes=20000000000
# with --tasks 4 --history 8m, or --tasks 4 --scale 4 --history 100s
```

- One narrow watcher that is an hour behind, by itself, is current in 1.8 s.
- A short storm's p99 includes the backlog of the takeover, and the second in which every watcher connects.
- In those runs a node replayed about 240,000 of the fleet's revisions a second, and 500,000 small ones. [More goroutines did not help](1011-dealing-side-by-side.md).
- A watcher downloads only its share of the values. For updates of 7 KB that is 1,961 bytes a revision for all keys, 285 for a tenth of them and 114 for a hundredth (`go test ./internal/storage/history -run - -bench Scan -benchtime 1x`).
- A replay of over 3 s logs how long it waited for clients, and for history.
- Replay needs spare CPU. On ten cores that other work shared, the write rate held and no event was missed, but the p99 was 139 to 447 ms. At four times the fleet it was 17 s.

## Without the bucket

In [one run](780-half-an-hour-without-the-bucket.md) of `go run ./bench load`, against three nodes on machines of their own, the bucket answered nothing for 30 minutes. No call failed, and there was no takeover. The simulation has five hours.
The goal is a p99 within twice the calm, which was **missed** in two of fifteen stretches of two minutes. Those machines were noisy, so a small cost would not show.

| | p99 of a stretch: median; worst | longest gap between writes | a node's memory | its disk |
|---|---|---|---|---|
| before | 62 ms | 37 ms | 2.8 GB | 2.9 GB |
| in the outage | 48; 435 ms | 73 ms | 2.8 GB | up to 16.8 GB |
| draining, for 4.5 minutes | 38; 42 ms | 35 ms | 2.9 GB | back to 3.6 GB |

## Overload

Three nodes of one core each are offered twice what a closed loop gets from them, in the fleet's writes, for 12 s. The goal is to confirm nine tenths of that capacity, refuse the rest within a second, keep the leader, and be well again within 5 s.

These are single runs on a machine that was itself several times overloaded. **Only the proxy comes near that goal there.**

| client | capacity a second | confirmed | a refusal's p99 | takeovers | well after |
|---|---|---|---|---|---|
| gRPC's | 7,000 | **68%** | **3.3 s** | **1** | **over 6 s** |
| through a proxy | 5,100 | 91% | **1.1 s** | 0 | 3.5 s |
| package `client` | 6,900 | **78%** | **3.5 s** | 0 | **over 6 s** |

```sh
go run ./bench overload --clients plain,proxy,package --cores 1 --scale 0.1 --tasks 12 --warm-up 2s --calm 6s --duration 12s --cairn-flag=--memory-bytes=4GiB
```

Offered ten times their capacity of small puts, three nodes that share one core confirm about a third of it, since refusing takes most of that core. [The journal](1060-one-fair-queue.md) has those runs.

### Noisy neighbours

A modest client at its own address makes 100 compare-and-sets a second, watches them, reads every second one back, and renews three leases. It had **no failed call and no lost lease** beside any of these.
The goal for its p99 is 50 ms, or 250 ms beside a huge deletion. Each row is one run of 6 s, with three nodes and both clients on twelve cores of that same overloaded machine.

| neighbour | median, ms | p99, ms |
|---|---|---|
| 3,000 writers | 19 | **71** |
| as many puts as the neighbour's process can make | 21 | **217** |
| 3,000 contenders for a key | 3 | 10 |
| 2,000 contenders for a lock | 2 | **51** |
| values of 1 MB | 108 | **316** |
| a hot key of 512 KiB that outruns the bucket | 5 | **72** |
| transactions of 128 puts | 24 | **119** |
| lists of 100 MB | 7 | 47 |
| 1,000 callers of short lists | 16 | **124** |
| count-only ranges | 6 | 18 |
| 20,000 watches opened and cancelled a second | 4 | 12 |
| 5,000 watchers of 1,000 writes a second | 6 | 42 |
| 5,000 watchers from old revisions | 5 | 44 |
| 100,000 leases that end together | 4 | 37 |
| deleting 500,000 keys | 3 | **1,197** |
| 20 compactions a second | 2 | 10 |
| 2,000 callers comparing a prefix | 3 | **138** |

```sh
go test ./test/abuse -v -full -timeout 30m -run Neighbour    # also with -through proxy, -through package and -users
```

It fails for each row that misses the goal. On eight quiet cores the longest write beside the deletion takes 585 ms (427 to 737), since [other writes wait for all its stages](1280-cheaper-deletions-and-large-puts.md).

## Other calls

`go run ./bench calls` times every call beside etcd, alone and with many callers: directly, with TLS and users, through the proxy, through package `client` and over JSON.
The goal is that none is slower by more than a tenth, and it is **missed**: 19 of 156 rows were, and six more by less. The median row of each way had 1.3 to 1.7 times etcd's speed.
That is one run, with `--rounds 1 --duration 150ms`, so a single row can be far off. The ranges are over the ways in which a call was slower.

| call | times etcd's speed, alone | with many callers | [why it is slower](771-four-calls-slower-than-etcds.md) |
|---|---|---|---|
| opening a watch; creating and canceling one | **0.50 to 0.74** | **0.59** to 0.95 | A watch from "now" asks the leader. From a named revision it is not slower. |
| a lock and its unlock | **0.46** to 0.98 | 1.1 to 1.4 | It makes a linearizable read, and pings its caller, before its write. |
| a snapshot of 60 MB | **0.47** to 0.96 | | It [claims its revision](../docs/operate/backup.md#why-revisions-jump) in the bucket, which takes about 0.35 s. On a quiet machine etcd needs 0.2 s in all. |
| the member list, through the proxy | **0.28** | **0.39** | etcd's proxy asks no node, and lists only itself. |
| a renewal of a key lease, or its time to live | **0.81** to 0.96 | 0.95 to 1.9 | The leader first confirms that it still leads. |

The other two were a put to its watcher (0.61) and a compare-and-set over JSON (0.78), each with one caller.

Sixteen callers [put 1 MB of new text](1280-cheaper-deletions-and-large-puts.md#puts-of-1-mb) 206 to 231 times a second with a p99 of 233 to 287 ms, on nodes of 3 GiB that share eight cores. v0.4.0 makes 128 to 146 puts a second, with a p99 of 219 to 238 ms.

## Key leases

Each of the fleet's 12,000 machines also keeps a key under a lease, on a stream of its own. The goals are a p99 within 1.5 times the fleet's, and three times while many leases expire. Each figure is one run.

| | p99, ms | the nodes' cores | v0.4.0: p99 | its cores |
|---|---|---|---|---|
| no leases | 10.0 | 3.5 | | |
| a TTL of 10 s | 10.0 | 3.6 | 7.2 | 4.7 |
| a TTL of 5 s, and 3,000 of them expire and are granted again in waves | 8.4 | 3.5 | 7.9 | 4.8 |

With only eight cores for the nodes and their clients together, an earlier build's p99 rose 2.3 times with leases, and 6.5 times with the waves.

```sh
go run ./bench fleet --tasks 4 --duration 11s --warm-up 1s --list-after 0 --compact-every 0 --key-leases 10s    # or 5s, with --lapsing 0.25
```

## An idle cluster

These are three nodes with no client, side by side, three times. The goals are etcd's processor time and $3 a month, and both are **missed**. Most of what is left is the heartbeats by which a silent node is noticed in 200 ms.

| | this build | v0.4.0 | etcd |
|---|---|---|---|
| millicores | 91 (82 to 95) | 232 (211 to 239) | 43 (42 to 45) |
| wake-ups a second | 1,500 | 7,400 | 1,200 |
| requests to the bucket, a month, at S3's list prices | $5.20, in one run | $7.90 | |

`go run ./bench idle --clients 0` gives the cores. [The journal](1150-an-idle-node-sleeps.md) has the bill by its parts, and the failovers of an idle cluster.

## Traffic between zones

This is TCP's payload from one zone to another, in bytes for each write, in two runs on three busy cores. Clients spread their writes over all nodes, and their own traffic is not counted. The goal is a third less than v0.2.0.

| | today | v0.2.0 | met? |
|---|---|---|---|
| the fleet, at 1,000 a second, with three voters in three zones | 2,940, 2,990 | 6,000, 6,010 | yes |
| with five voters | 4,060, 4,210 | 8,100, 10,940 | yes |
| with three voters and three learners | 3,510, 4,350 | 10,180, 10,520 | yes |
| heartbeats, at 5,000 a second, with three voters | 523, 525 | 831, 908 | yes |
| with five voters | 527, 642 | 1,050, 1,430 | yes |
| with three voters and three learners | 554, 599 | 1,390, 1,430 | yes |
| as many heartbeats as three voters take | 442, 448 | 664, 668 | only just: 34% and 33% less |

```sh
go run ./bench compare --systems cairn --rows steady --tasks 3 --audience 0.02 --rate 1000 --zones x,y,z
go run ./bench heartbeats --keys 100000 --watchers all --rate 5000 --nodes 5 --replicas 5 --zones x,x,y,y,z
```

On the whole machine, [the saving](../docs/operate/sizing.md#zones) takes 12% more CPU, and adds about 0.6 ms to the median write. A stream that carries over 32 MiB a second now gives the saving up, which the last row predates. At 30,000 of the fleet's writes a second, [that](981-zstd-on-a-busy-stream.md) takes the median from 11.4 to 7.7 ms, for 28% more bytes. Nodes without `--zone` neither save nor pay.

## Memory

These are single runs of one node, on three busy cores. The page cache is not counted.

| | today | v0.2.0 |
|---|---|---|
| the peak with the fleet | 2.8 GB | |
| the peak with 6,000,000 keys, 167,000 watchers and 5,000 writes a second, through a list, a snapshot and a compaction, of 16 GiB | 7.7 GB | |
| with 0.3 GB of data and 200 writes a second | 1.0 GB | 1.0 |
| three minutes after those writes end | 0.33 GB | 0.79 |

```sh
go run ./bench fleet --nodes 1 --replicas 1 --cairn-flag=--confirm-from-disk --cairn-flag=--memory-bytes=16GiB \
    --scale 10 --audience 3.34 --value-bytes-max 850 --rate 5000 --duration 150s --list-after 20s --compact-every 60s
```

## Encryption

The cipher takes about 2.5% of the nodes' CPU in a profile, which is less than runs differ by. These are three short runs of each, on one 32-core machine.
For a key, add `--cairn-env=CAIRN_ENCRYPTION_KEY_FILE=FILE`.

| `go run ./bench` | without a key | with one |
|---|---|---|
| `fleet --scale 0.05 --rate 3000 --duration 12s --warm-up 1s --list-after 4s`: the nodes' cores | 3.42 to 3.52 | 3.38 to 3.65 |
| `heartbeats --keys 100000 --duration 5s --warm-up 1s`: the nodes' CPU for each write | 81 to 87 µs | 84 to 86 µs |
| the same: writes a second | 149,000 to 162,000 | 156,000 to 176,000 |

## Backup and undo

Three nodes and the emulator, on four cores that other work shared, with their files in memory. [The journal](733-breaking-backup-undo-and-the-live-import.md) has the method.

| | found |
|---|---|
| `cairn backup --follow` at 3,000 writes of 3.3 KB a second, in three runs of a minute | A write is in the backup 2.2 to 2.5 s after it is confirmed at p50, and 4.1 s at most. It takes 0.05 cores and 220 MB. |
| `cairn undo` of 100,000 keys, in one run | 16 s |

## Moving in

[From a running etcd](../docs/operate/migration.md#a-live-import), of one member, on a busy machine. The first row has one watcher, and its files in memory, so a sync costs nothing.

| | writes pause for | command, after `go -C test/compat test -v` |
|---|---|---|
| 600,000 keys (4 GB), 12,000 leases, 3,000 writes a second | 0.61 s, in one run. The whole move took 86 s | `./migration -run RunningEtcdAtFullSize -full` |
| a small control plane, until its API server has connected again | 1.05 to 1.32 s, in six | `./controlplane -run MovesIn`, with `COMPAT_KUBERNETES` set |

## The chores, and an empty node

These run the archive alone, with no cluster, on cores that other work shared. The uploads are one run on a store of 0.8 GB, and the rest have 6,000,000 keys.

| | found | goal | met? |
|---|---|---|---|
| bytes put in the bucket for each byte of new packed values | 1.49, of which 0.30 are snapshots and outlines. If only a tenth of the keys change, 1.33 | 1.5 | yes |
| bytes that a node with no values and no peer reads for each that it keeps | 4.0 on average, and 6.1 at worst. If only a tenth of the keys change, 1.6 | 2 | **no** |
| restoring the keys and the 3,000,000 entries that make an outline due, on 12 cores | 7.3 to 12.9 s in four runs, and 20 s of CPU with the emulator's | an empty node votes within 7 s, under load | **not shown** |
| the other chores, with two hours of history in 200,000 objects, in one run of v0.4.0's formats | 0.025 cores, and 0.12 MB of reads a second | | |

```sh
go test ./bench/archive -run - -bench Uploads -benchtime 1x -scale 0.2 -turnover 7    # and with -hot 0.1
go test ./bench/archive -run - -bench 'LongHistory|Restore' -benchtime 1x -scale 10 -behind 0.5
go run ./bench empty --keys 6000000 --behind 2500000 --rate 30000 --no-disk-check    # whole nodes
```

Whole nodes were timed only with 1,000,000 keys and 2,000 writes a second, on a machine that was oversubscribed. The empty one voted after 4.6 to 9.4 s. It had its values after 11 to 18 s, where the bytes
alone download in 0.4 s, so the goal of filling at the speed of the link is **missed**.

## Other figures

| | found | command, after `go run ./bench` |
|---|---|---|
| most writes a second with all watchers, for a few seconds, with a p99 under 500 ms | v0.2.0 takes 23,600, and etcd 6,300 | `compare --rows most` |
| a node's peak memory, when held to 2 GiB | 1.2 GB | `compare --systems cairn --rows steady,kill --duration 20s --cairn-flag=--memory-bytes=2GiB` |
| listing every key, 500 to a page | 12.8 s, or 1.42 times a server with no store, for a goal of 1.5. On a busy machine, **1.53** (1.31 to 1.82) | `storm --history 2s --parts list --stock-client` |
| time until a node with an empty disk is ready | 18 s | `storm --history 2m --parts storm,rebuild --stock-client --cairn-flag=--memory-bytes=2GiB` |
| the bucket's bill, at S3's list prices | $37 a month, over one cycle of snapshots | `retention --duration 6m45s --retention 30s --warm-up 1s --cairn-flag=--delete-grace=20s` |
| one proxy for all watchers, with a tenth of the keys | 310 MB and 2.0 cores, against 3.6 with gRPC's client. The goal of half is just **missed**. | `dead --clients proxy --tasks 4 --rounds 0` |
| what 12,000 idle clients cost three nodes | 0.3 cores | `idle` |

[The journal](contents.md#records-of-runs) has the runs behind this page, and those of older builds.
