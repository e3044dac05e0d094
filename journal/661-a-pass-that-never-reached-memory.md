# 661. A pass that never reached memory, and what bounds a storm

## Catching up

A scan ended at the last revision that had left memory when it began. The pass got into memory only if no page of 256 records left during a whole scan.
At 3,000 writes a second a page leaves every 85 ms, and a chunk in the disk cache is read sooner. At 100,000 it is every 2.6 ms, and the bucket takes 50 to 300.
So a pass could stay just behind memory, however quick it was. The guess had been that replay is too slow. It is not: with three watchers on each of 600,000 small writes, on four
cores and without sockets, a pass made 500,000 to 680,000 revisions a second from a bucket in memory, and 460,000 to 750,000 from the recent records.

`history.Chase` does two things. Records that leave `recent` linger for a pass that is near, in the budget that the index already had for that: half of `--recent-bytes`.
And after one miss a scan aims at the bucket's newest chunk, and stops as soon as it is in memory. The first is for a memory that holds only what the bucket lacks, and
the second for a request that outlasts what can linger. `TestAWatcherCatchesUpThoughRecordsLeaveMemoryFasterThanTheBucketAnswers` has a case for each, and both failed before.
A larger `--recent-bytes` would not have helped: the edge moves at the rate of the writes wherever it is.

With real nodes on four shared cores, 231 wide watchers stopped reading for 6 s (`bench storm --parts stall`). Seconds until they were current:

| | before | after |
|---|---|---|
| 4,000 writes a second, 48 MiB of recent records, next to no disk cache | 4.5 | 1.1 |
| 6,000, 32 MiB, with the cache | 2.7 | 2.6 |
| 20,000 small ones, 32 MiB, with the cache | 3.0 | 1.6 |
| the same, in runs that were overloaded before the stall began | 3.7 | 5.5 |

So at these rates the old pass got in by luck within seconds. **100,000 a second was not run**: four cores cannot make that load.

## The storm: what did not help

We doubled the decoders and the read-ahead, scaled the couriers with the cores, gave long passes a queue of their own with rounds of 256 ms, and let the benchmark's clients use
more cores and larger reads. All of it is on the branch `wip-storm`. One run each, on 32 cores that ran nothing else, with a tenth of the keys. Both builds had that branch's clients.

| | caught up, s | calm p99, ms | storm's p99, ms | latecomers, s | nodes' cores | peak memory, GB |
|---|---|---|---|---|---|---|
| 8 minutes, before | 8.3 | 4.8 | 28 | 0.10 | 12.3 | 3.6 |
| tuned | 8.1 | 7.0 | 35 | 0.02 | 12.5 | 4.0 |
| four times the fleet, 100 s, before | 13.4 | 6.9 | 286 | 0.61 | 13.2 | 5.1 |
| tuned | 12.9 | 12.1 | 276 | 0.69 | 14.0 | 5.1 |

No gain shows, so none of it landed, and its parts were not timed apart. The generator of these runs kept redialling the dead node, which has since been mended, and may have raised the p99s.
The floor at four times ran out of file descriptors, we believe: it now opens 2,000 connections at a time, and has not been run at that size since.

**The wrong guesses** were the clients, the download and the decoders. The pass's new log line says where the time goes:

| a tuned pass | took | waited for clients | for history, with the start and the yields | dealt out events |
|---|---|---|---|---|
| 8 minutes | 7.7 s | 0.02 | 3.0 | 4.6, or 3.1 µs a revision |
| four times | 12.1 s | 0 | 5.0 | 7.1, or 4.8 µs a revision |

An hour of the fleet is thus 33 s of one goroutine, against a goal of 40 s for everything. In a profile, most of that is `Stream.queueEvents`: its lock, its first look at the queue, and growing the list of events.

## What is next

Deal by stream, on several goroutines: each takes parcels without waiting, and sets aside those that are refused. The pass would drain them before a review, a plan of its own, and the end of a scan.
It was not built. The short storm already uses 150 core-seconds with its clients, so on 32 cores it could go from 8 s to 5 at best, and full cores are what raises the writes' p99 ([255](255-what-slows-writes-in-a-storm.md)).
The p99 at four times was not traced. `bench storm` now also gives it without the first two seconds.
