# Large values leave the heap

## The problem

Every live value was in the Go heap. The customer's 4 GB took 6.3 GB of a node, a node of 512 MiB held 90 MiB, and 40 GB fit nowhere.
Yet few things need a value. A compare of a revision needs none, and neither does voting or leading.

## The choice

A state keeps the keys, and the values of up to 256 bytes. Of a larger value it keeps the size, a checksum, and the revision and place
that wrote it. That name is enough to check any bytes, so no place that holds values has to be trusted, synced or kept in step with the
state. A reader tries the recent records, a cache on the local disk, and the bucket. The first and the last have every value between
them, because a record already stayed in memory until the bucket held it.

| where values could live | verdict |
|---|---|
| compressed, in arenas outside the heap | Not built. One value at a time they compress twofold, so 40 GB would not fit 12 GiB. |
| the bucket's own objects, through the disk cache | Not built. Each read would unpack a block of 256 KiB, and each snapshot would move every value, so every node would download the store again. |
| Pebble, or files of our own | Both were built and measured in [201](201-where-values-live.md). Ours took under half of the CPU. |

The line at 256 bytes keeps locks and heartbeats in memory, where a name and its place in the cache's index would cost about as much.
We did not measure another.

`Value` is a type of its own, whose `Bytes` panics if it is not loaded. The compiler thus found every use, and a forgotten load stops a
node rather than sending a client an empty value.

## A write that needs a value

A compare of a large value, or `ignore_value`, needs bytes inside the leader's step, which must not wait. The decision notes what it lacks,
goes on as if those compares held so as to find the rest, and is thrown away. The write steps aside while its values load, and is decided
afresh. We turned down three simpler ways:

- **Comparing checksums.** xxhash can be made to collide, and a compare that wrongly holds is a wrong answer.
- **The path for large writes.** It already runs beside the step, but it holds the log meanwhile, so one slow read would stop every write.
- **Answering `Busy`.** A sender that hears that holds back all of its other writes.

[208](208-testing-without-values-at-hand.md) has the two faults that the simulation then found in this.

## What it cost, and our wrong guesses

These are alternating runs on a quiet 32-core machine, of `go run ./bench compare --systems cairn --rows steady --duration 20s`.

| | p99 to the last watcher, ms | cores | memory of a node, GB |
|---|---|---|---|
| values in the heap (e9d9fb2) | 13.8, 5.78, 5.74 | 5.5, 5.2, 5.2 | 6.3 |
| the first version | 8.22, 6.76, 7.10 | 5.7, 5.6, 5.6 | 2.6 |
| e9d9fb2 again, while it was profiled | 10.0, 6.85, 6.21 | 5.6, 5.2, 5.4 | |
| loading into memory that is used again, profiled too | 5.97, 6.67, 6.11 | 5.6, 5.7, 5.7 | |

- **We expected a smaller heap to be quicker. It was slower at first.** The collector marks objects, not bytes, and there are as many. And
  a snapshot now made 4 GB of garbage, on four cores at once. It loads one part at a time into one buffer, and so do chunks and events.
- **The CPU rose by about 6%.** Each node compresses each value for its cache (0.04 cores), and the leader reads them back for snapshots
  (0.1). A third of the CPU is still system calls and a fifth is waking threads, so values were never the cost at this load.
- **A paged list of everything never finished on a node of 2 GiB.** Its state was dropped after 6 s, as too costly to keep, because we still
  charged it for the large values that were replaced meanwhile. Every later page then went to the bucket. It is now charged for what it
  does keep, and sweeps wait for it. The list takes 13.5 s (one run).
- **A list of keys alone kept values alive,** since a key and its value share one allocation. A test of memory on 256 MiB found that.
- **Two changes that each passed their tests did not fit together.** One let a restoring node [defer entries](191-following-while-restoring.md) and find
  its place among them, and the other merged those entries' steps to speed up a restore. The merging only helped writes without request
  ids, which the restore's benchmark has and real clients do not, so it went.

[The results](runs/run-2027-01-05-values.md) have the final figures, and what is still missing.

## What stays

`history/hold.go` and `sharedBase` were meant to go. But an old state still keeps its keys and small values alive, which for a store of
heartbeats is all of it, so they stay. A value is still compressed separately for the peers, the log, the cache, its chunk and each
snapshot. Compressing it once, or sending it as a difference, is not tried.
