# Half an hour without the bucket

## The question

At the fleet's full load, do writes go on through 30 minutes without the bucket, and through the drain, with no failed call, a p99 within twice the calm, and bounded memory?

The run on 32 cores [stopped at six minutes](1221-figures-since-v0.4.0.md#without-the-bucket). Thirty need about 17 GB on each of three nodes' disks and 20 GB in the bucket, which that machine cannot spare.
A borrowed machine has 32 GB of disk whatever its size. So the fewest are five: three nodes, the emulator and the generator.

## The run

2027-01-08, once. The nodes had 6 cores each and default flags, and were 2 ms apart. `bench load --stock-client=false` played 600,000 keys, 50,000 watchers and 3,000 writes a second, in 19 stretches of two minutes.
Four emulators behind `bench spread` answered nothing for 30 minutes and 4 s. The build had an early form of [781](781-what-the-records-cost-a-takeover.md) and [782](782-two-stalls-narrowed.md). It took 20 core-hours, with a first start that we gave back at once, since the build had not reached the machines.

| | p99 to the last watcher in each stretch, ms |
|---|---|
| before | 62 |
| without the bucket | 43, 71, 46, 46, 48, 57, 46, 60, 46, **435**, 73, 50, **131**, 41, 33 |
| afterwards; the drain took 4 minutes and 20 to 30 s | 38, 35, 42 |

No call failed, the audit passed, and the leader stayed. The backlog reached 13.2 GB on each disk. The largest node had 2.76 GB of memory before, 2.77 in the outage and 2.93 in the drain.

**Two stretches of fifteen missed twice the calm.** The hosts withheld up to half of a node's processor time, and over a third in the second of them. We first blamed that for the other too.
But its slow writes fell within 12 s in which little was withheld from any node, and confirmations never paused for over 35 ms. We don't know its cause.
The calm itself is five times that of one machine, so a cost of some milliseconds would not show here. Nothing was compacted, and nobody read back through the backlog.
