# What half the CPU would take

Decision: a node keeps Go's scheduler, and at the fleet's rate no write waits to share a packet. The three goals of half v0.2.0's are missed. 2027-01-08. Stands.

## The problem

The goals are 2.9 cores and a p99 of 5.2 ms at the fleet's load, and 475 µs a write at 15,000 a second. We had 4.0, 7.6 and 730.
Earlier tries ([265](265-what-a-write-costs-in-wake-ups.md), [541](541-packets-and-wake-ups.md), [560](560-the-packets-of-a-delivery.md)) each gained about as much as two runs differ by, and one thread that polls every socket had never been tried.

## Where a write's time goes

This is `perf` on three nodes at 3,000 writes a second, on a busy machine. The floor is [513's](513-the-write-path-measured.md#the-roofline).

| µs for each write | found | floor |
|---|---|---|
| Go's scheduler: threads that sleep, wake and look for work | 215 | in the packets |
| the local log | 175 | 35 |
| the kernel's writes to watchers | 135 | 80 |
| matching, encoding and framing events | 85 | in the rest |
| peers' streams, with the kernel's part | 170 | 110 |
| all the rest: steps, calls, values, chunks, the collector | 420 | 60 |
| all | 1,200 | 290 |

A write makes 42 system calls and 11 switches of threads. Switching and waking are a quarter of all samples, and no function of ours has 1%.
So in the rest there is nothing large to remove. The one piece that stood out was the head of a watch response, which reflection encoded in 155 to 262 ns, for 0.7% of the CPU. By hand it takes 24 to 28, and that is kept.

## The method

[The prototypes](751-prototypes.patch) apply to 080a4a32. They are switched on by turns, for a second each, within one run, so that they share its machine, heap and connections.
The 32-core machine ran nothing else. There were all 50,000 watchers on stock clients, a tenth of the keys, no snapshots, and eight processors a node. Every answer was checked.

Each setting had two seconds in each of three runs. Cores are the median of the six, with their range. The p50 to the last watcher is the median of the three.
Two seconds hold only two broadcasts or so, so a p99 shows only large effects.

## At 3,000 a second

| | cores | p50, ms | p99s |
|---|---|---|---|
| as it was | 3.88 (3.64 to 3.97) | 3.20 | 7.0, 7.3, 7.6 |
| TCP's acknowledgements between peers are delayed | 3.86 (3.80 to 3.99) | 3.21 | 7.6, 7.5, 31.9 |
| reads, and writes to peers, do not tell the scheduler | 3.84 (3.75 to 4.09) | 3.22 | 7.7, 7.0, 7.1 |
| one follower gets entries only with a commit's notice | 3.79 (3.64 to 3.95) | 3.39 | 115, 7.4, 7.4 |
| one follower syncs every 4 ms | 3.87 (3.70 to 4.23) | 3.33 | 8.8, 11.4, 8.1 |
| two batches to a follower for each acknowledgement | 3.72 (3.70 to 4.01) | 3.24 | 9.3, 8.3, 8.1 |
| whoever publishes a few events delivers them | 3.64 (3.57 to 3.89) | 3.41 | 6.8, 7.7, 8.9 |
| two couriers for a broadcast | 3.87 (3.72 to 4.04) | 3.15 | 6.7, 6.9, 7.1 |
| a woken goroutine can be stolen at once | 4.13 (4.04 to 4.19) | 3.09 | 7.9, 8.9, 7.4 |
| four processors | 3.85 (3.70 to 4.08) | 2.99 | 6.5, 6.8, 9.4 |
| three | 3.66 (3.61 to 3.77) | 3.02 | 15.3, 9.8, 8.8 |
| two | 3.53 (3.40 to 3.93) | 3.65 | 10.4, 29.0, 15.6 |
| writes go to a peer once a millisecond | 3.46 (3.31 to 3.88) | 3.66 | 7.8, 9.6, 8.5 |
| **ticks:** a node steps once in 0.5 ms | 3.51 (3.30 to 3.77) | 4.90 | 9.6, 10.2, 10.4 |
| **one thread** | 3.33 (3.22 to 3.57) | 3.07 | 8.5, 10.3, 7.2 |
| three processors, with rows 2 to 5, 7 and 8 | 3.28 (3.15 to 3.49) | 3.28 | 7.9, 34.1, 11.0 |
| one thread, with rows 2 to 7 | **2.82** (2.72 to 3.00) | 3.66 | 8.2, 10.2, 11.9 |

*One thread* stands for a server with an event loop of its own. It is Go's runtime, changed so that no hand-off wakes a thread, unless the log is about to wait for the disk, or nobody has polled for a while.

## At 15,000 a second

The goal is 7.1 cores. The processors waited for the host for up to 7% of their time.

| | cores | p50, ms |
|---|---|---|
| as it was | 9.83 (9.14 to 10.58) | 5.67 |
| sixteen processors | 10.27 (9.95 to 10.69) | 6.27 |
| five | 9.08 (8.92 to 9.39) | 4.91 |
| rows 2, 3 and 7 above | 9.99 (9.66 to 10.04) | 5.93 |
| one follower gets entries only with a commit's notice | 9.70 (9.61 to 9.90) | 5.17 |
| two batches for each acknowledgement | 9.73 (9.65 to 9.93) | 5.56 |
| writes go to a peer once in 0.5 ms | 9.38 (8.96 to 9.64) | 5.22 |
| once a millisecond | 9.13 (8.98 to 9.62) | 5.46 |
| the same with five processors, and rows 2 and 3 above | 8.45 (8.17 to 9.05) | 5.92 |
| ticks of 0.25 ms | 9.19 (9.03 to 9.71) | 6.39 |
| ticks of 0.5 ms | 8.65 (8.38 to 9.40) | 7.38 |
| one thread | 8.02 (7.62 to 8.55) | 5.82 |

Here sharing packets costs no latency that shows, so [that was built](750-writes-gather-behind-a-busy-log.md).
Fewer processors gain as much, but the idle ones keep writes quick in [a storm](45-the-storm.md), which we did not run with fewer.

## Why each goal is missed

- **The CPU at 3,000 a second** comes to about half only in the last row. That needs a scheduler of our own, and takes the p99 back to v0.2.0's. The p99 is the main job.
  We had expected one thread to save a quarter, and it saves a seventh. With Go's own runtime, readers could be coroutines of one poller, but then any that waited for a lock would stop them all.
- **The CPU at 15,000** is not wake-ups: with ticks, which leave few, a write still costs 580 µs. In a profile at that rate, on an overloaded machine, deliveries took a third,
  of which the kernel had half. Compression took an eighth: a value is compressed to be forwarded, replicated and uploaded, and for each of three caches. Each of those saves bytes on a link or a disk.
- **The p99** is the disk's. With the nodes' files in memory, and nothing else changed, the median is 1.7 ms and the p99 **4.7**, which would meet the goal. The CPU stays at 3.76 cores.
  A batch costs four trips to this disk, and on its file system, which has no journal, about half of the syncs also write the inode. [One sync](610-why-two-syncs-stay.md) was built, and can lose data.

Some of each miss comes from sharing a machine. With each node held to four cores of its own (`--cores 4`), it is 3.14 cores, a median of 2.25 ms and a p99 of 5.6.
v0.2.0 [gains from that too](265-what-a-write-costs-in-wake-ups.md#also-tried), so it meets no goal. This and the run in memory were single runs of 8 s.

We also gave each peer's stream [a thread of its own](750-switches.patch), outside Go's poller, so that a packet would wake one thread and not two. It took 4.13 cores against 4.00, and 10.43 against 10.23.

## Ten times the watchers

    go run ./bench fleet --no-disk-check --bucket-dir /dev/shm --audience 10 --watch-connections 15000 --duration 20s --warm-up 3s

[The earlier try](645-four-times-on-one-machine.md#the-long-run) wanted 30,000 connections of a generator that may open 20,000 files. So here 500,000 watchers share 15,000, with all the keys and 3,000 writes a second.
In one run the p50 was 3.5 ms, the p99 16.9, the p99.9 26 and the worst 214. The nodes took 6.0 cores, and at most 3.1 GB each. A broadcast to 30,000 watchers took 41 ms, and 187 at worst.
