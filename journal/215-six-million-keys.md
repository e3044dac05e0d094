# 6,000,000 keys on separate machines

The target is 6,000,000 keys (40 GB), 30,000 writes a second and 500,000 watchers for ten minutes, through the death of the
leader's machine. This is the first time that values on the disk met that size. **The keys and the watchers fit, and the rate
does not: 12,000 a second held.** Each figure is from one run.

## The machines

Nine nodes and eight generators had 8 cores and 32 GB each. Processors and links vary up to twofold between machines.

| | |
|---|---|
| one TCP connection; four together | 104-195 MB/s; 170-340 MB/s |
| packets | a tunnel that uses one core. Overloaded, it dropped 7 to 15% of what a learner sent |
| disk | 1.6-2.9 GB/s written, a sync in 0.2-0.3 ms, **25.5 GB free** |
| page cache that a node leaned on | 19 GB |

The 40.8 GB take 19.7 GB in a node's cache, so its garbage had less than 6 GB where the design wants 10. The bucket grew to 52 GB,
and was spread over four emulators.

```sh
cairn emulator --listen 0.0.0.0:9000                        # on four machines
go run ./bench spread E1:9000 E2:9000 E3:9000 E4:9000       # beside each node
cairn serve --memory-bytes 12GiB --bucket 's3://cairn/c?endpoint=http://127.0.0.1:9000' ...   # three voters, six learners
# on generator N of 8
L="go run ./bench load --generators 8 --scale 1.25 --patience 5m --endpoints LEARNERS"
$L --prefix /gN/ --seed 2 --rate 1500 --duration 10m --list-after $((400+20*N))s --takeover   # the long run
$L --prefix /cN/ --seed 3 --rate 1500 --duration 100s --tasks 2 --takeover                    # the death
$L --prefix /aN/ --seed 4 --rate 1250 --then 1875,2500,3125,3750 --duration 20s --tasks 3     # the ramp
```

## The figures

Loading took 5 to 5.5 minutes, about 19,000 writes a second. No node's resident memory passed 8.0 GB. No check of an answer failed.

**The death.** 6,360,000 keys were in the store, but the writes went to 360,000 of them. There were 12,000 writes a second and 500,000
watchers on 30,000 connections of the stock client. The leader's machine was cut off and lost power. It had no clients. The final audit passed.

| the eight generators | median | p99 to the last watcher |
|---|---|---|
| steady, 100 s | about 27 ms | 256-292 ms |
| the 10 s after the death, with a gap of 340 ms | 36-41 ms | **542-569 ms** |

**The long run** wrote to all 6,000,000 keys, and **did not finish**, so it has no p99 to the last watcher and no final audit. It held 12,000 a second for
9 minutes and 20 seconds without a retry. Then two learners stood still together for 25 s: their processes, syncs (up to 8 s) and links at once.
That looks like their host, which we could not see. Their watchers were still falling behind half a minute later, when we stopped
the run, since its lists would not have ended.

**The ramp** had five learners, and a leader without the fixes below. 10,000 a second gave a p99 of 229-347 ms, and 15,000 gave 6-9 s. Offered 30,000,
it confirmed 13,400. The learners had half of their cores free while their tunnels dropped packets, so we take the tunnels for the limit.
Ten deliveries a write are ten packets. More learners were not tried, so this does not show what the leader could do.

**Package `client` collapsed at 30,000 clients.** A learner had 16,000 connections, lost packets and lost its leader, and spent a quarter of its
CPU on sending views to clients. In 80 s no generator that we looked at passed 610 writes a second. We did not separate the tunnel's share from the package's.

| a node that starts | restored | votes | ready |
|---|---|---|---|
| empty, 5.2 million entries after a 7 GB snapshot, under load | 8 s | | 131 s |
| empty, 6.2 million after 8 GB, under load, disk capped at 125 MiB/s | 14 s | | 249 s |
| empty, 9.6 million after 40 GB, idle | 30 s | **30.2 s**, where the goal is 30 | |
| with its disk, idle | 9 s | | 12-16 s; it read 0.5 GB and no values |

**A refill did not stall the log.** The slowest sync during one was under 125 ms, on the fast disk and on the capped one. On the capped one the p99
was 64-125 ms. So it got no rate limit.

| during the long run | the learners' own write p99, as the median of 5 s windows |
|---|---|
| a snapshot of 40 GB, which took about 9 minutes | 64-125 ms |
| that and a compaction of nine million revisions | 64-125 ms |
| that and up to six lists | 64-125 ms |
| lists, no snapshot, and a bucket that reads at once | 125 ms |

Those are the bounds of buckets that double, and no stretch was calm. So we saw no doubling, and could have missed one.

## What was wrong

| how it showed | the cause | the fix |
|---|---|---|
| 0.44 cores in one `slices.Replace` at 5 million keys | Each split in the index of revisions moved all later blocks. | Groups of blocks. Indexing took 0.1 cores at 6 million keys and 12,000 writes a second. |
| two collections in 5 s, with 7 GB unused | Garbage had a fixed room, made for a heap of values that needed no marking. | Twice the keys' memory, up to a quarter of the node's. |
| by reading; a snapshot takes 6 to 9 minutes | A snapshot put off every sweep for five minutes, and then lost its values to one. | It pins its own values, and releases them as it goes. |
| full disks | The shares of garbage ignored the free space. | They shrink with it. The learners' disks never filled in the long run. |
| an idle node kept values in memory for good | 1.8 GB of cached history had taken the last of the disk. | That cache gives way. |
| by reading | With 128 to 160 MiB free, nothing swept and nothing was dropped. | A sweep may begin there. |
| after the stall, missed values came 90 s late, and watchers fetched them singly | We infer that the refill waited behind sweeps. | They run side by side. |

The release as it goes and the last two fixes came after the long run's build, and have tests but no run at this size. Without the first of them
the leader's disk filled during the snapshot, and it fetched 180,000 values again in three passes of 1 to 3 s.

We expected markings to be the trouble. One costs 1 to 2 µs a key, nearly all in cache misses, and was not what gave way.

## What gives way next

1. **A paged list of everything, under such writes.** Every page has keys that have changed since its revision, and waits for the bucket.
   A list moved about 12 MB/s even when the bucket read at once, and a fraction of that with its usual latency. None finished. We suspect that the prefetch gives up,
   since the old versions are in too many blocks. A list has since been made to keep its state, and to put off sweeps; that was not measured here.
2. **An empty node's replay**, at about 400,000 entries a second. At 30,000 writes a second, the nine minutes of one snapshot alone are 16 million entries.
   It collects more than once a second meanwhile, since the governor sees no keys until the restore ends.
3. **A takeover throws away the snapshot in progress**, and a refill still holds up the next marking.
