*From a branch that never landed. Not ported.*

# What slows writes in a storm

Decision: a storm slows writes by full cores and by dirty pages, so the cache of chunks writes in pieces and keeps only short scans. 2027-01-05. Stands.

## The problem

With stock clients and an hour of history, a separate process once saw write p99 go from 4.5 to 158 ms, against 12 ms with ten minutes. The last
watcher took 150 and 195 s. Our own figures were better because our clients yielded their cores. `bench storm` now has stock clients that do not,
and its latencies come from a process of their own, the bystander.

**We did not reproduce 158 ms on a fast disk.** At full size, on 16 cores with 35 minutes of history, p99 was 21 ms and catching up took 79 s. At a
quarter of the size on 8 cores, an hour gave 17 to 35 ms, and ten minutes was no better. So we sampled the kernel's counters every 2 s and
took the suspects one at a time. The results have the commands.

| suspect | what we saw | |
|---|---|---|
| the kernel's run queue | 14 of 16 cores were busy. A node's threads ran for 4 s in each second and waited for 9, against 1.3 and 0.1 in the calm. Holding replay to 35,000 revisions a second took p99 from about 30 to 13 ms. | the steady 20 to 30 ms: see [256](256-replay-follows-the-writes.md) |
| the cache of chunks | It left up to 2 GB of dirty pages within 8 s. | stalls of a second: see below |
| the emulator | It took at most half a core. But it never syncs, and had 0.6 GB of dirty pages when one storm began. | the same stalls, in the benchmark only |
| the cache of values | With the bucket in memory and no chunks cached, dirty pages stayed under 3 MB. | no |
| the collector | A cycle of 125 to 190 ms came every 8 to 17 s. That is about 1% of the time, so it may touch the p99. | not separated |
| TCP's memory | It stayed under 30 MB. | no |

## Dirty pages

Linux writes a dirty page about 30 s later, with all its neighbours, and a log's sync waits behind them. A storm of ten minutes is over by then, and
one of an hour is not. Two seconds of that are over 1% of 150 s. This fits the first report, but that run's counters were not kept, so it is an inference.

We capped the disk at 250 MiB/s, which is two ordinary cloud volumes. Those machines keep dirty pages longer, so `sync` stood in for the kernel in mid-storm.
With the emulator on that disk, 0.7 GB of dirty pages stopped writes for 2.6 s, and p99 was 2.2 s **with or without the cache**. A real bucket is elsewhere, so we moved
the emulator's files to memory. These runs have eight minutes of history, which was just short enough to be cached.

| | p99 in the storm, ms | median, ms | most dirty pages, MB |
|---|---|---|---|
| as it was | 910, 671, 993 | 65, 5.4, 11 | over 1,000 |
| files go to the disk in pieces of 256 KiB, and none is cached while 64 MiB wait | 109, 131, 100 | 16, 13, 13 | 150 |
| and only scans of up to 32 MiB are cached, where it was 1 GiB; with [a throttle](256-replay-follows-the-writes.md) that has since gone | 22, 20, 21 | 4.0, 4.9, 4.6 | 2 |

**A wrong guess** was that [45](45-the-storm.md) had dealt with this, when it sent long scans round the cache. A storm also has shorter passes, and every
long pass ends in short scans. **Another** was that writing in pieces would be enough, as it is for values. But a scan keeps the disk full, however small its pieces.
They stay for the single blocks that reads of the past cache, which have no other limit. The price is that two scans of the same 100 MB now each download it.

The emulator is left as it is, since pacing it would slow every test.

## Catching up

When the clients are the limit, a pass leaves the slow ones behind, and they read the history again. With all clients on one core, a node read it
2 to 3.2 times, against 1.05. That may be what took 150 s, since the old benchmark let only ten clients work at once. We did not confirm it.
