# The slowest writes, again

Decision: a crowd's couriers offer their cores after every four streams, and the loop delivers in place only while it is not behind. 2027-01-10. Stands.

## The problem

[The loop](1130-one-loop.md) made the fleet's median and CPU better than v0.4.0's, and its p99 worse: 9.7 ms against 7.6, and in three zones 10.7 against 8.6.
Taking the delivery in place out cost 0.6 to 0.9 cores. Nobody had looked at which writes were slow.

## Which writes are slow

[A patch](1220-stamps-and-switches.patch) stamped each revision at each stage on each node, and every turn of the loop. The machine was a quiet one with 32 virtual cores.

    go run ./bench fleet --tasks 2 --duration 30s --warm-up 2s --list-after 0 --compact-every 0 [--zones x,y,z]

| a write that is under way during, or is | share of all | their median, ms | share of the slowest 1%, in six runs |
|---|---|---|---|
| a broadcast to 3,000 connections | 2% | 7.0 to 8.8 | 46, 65, 66, 73, 74, 78% |
| a collection on a node | 0.4% | 3.9 to 7.0 | 0 to 12% |
| a second attempt, after a lost race | 2% | 4.3 to 6.5 | 4 to 12% |
| a value of over 40 kB | 1% | 3.6 to 4.9 | 0 to 4% |
| none of these | 94% | 2.3 to 3.3 | 8 to 14%, and 44% in the machine's first run |

The log was not the cause: a synced write took 0.3 ms, and 1.0 to 1.3 at its p99. Nor were the processors: the loop slept in Go's poller for 1 to 6% of a broadcast.
There were two causes.

1. **During a broadcast, threads wait for a core, on a machine that is mostly idle.** Every stage was slower then, the generator's own lag and the disk's too.
   The loop spent 11 to 18% of a broadcast in single polls of over 200 µs, which means that another thread had its core.
   A courier works for milliseconds, and whatever Linux wakes on its core waits. This is [the fault that replay met](47-giving-way.md).
2. **The leader's loop is busy for 74% of the time,** and a third of that is delivery in place. At that load any burst makes a queue.

## What each change gains

The patch switches between variants every half second within one run, so that all see the same host. These are pooled from two runs of 45 s in zones, with about ten broadcasts for each variant.
*Calm* leaves out the writes near a broadcast or a collection.

| | p50, ms | p99 | calm p99 | p50 during a broadcast | the broadcast itself | cores |
|---|---|---|---|---|---|---|
| as it was | 3.02 | 9.8 | 7.5 | 7.9 | 15.0 | 3.80 |
| never in place | 2.83 | 7.9 | 6.4 | 7.4 | 13.4 | **4.42** |
| not in place during a broadcast | 2.97 | 8.4 | 7.4 | 6.3 | 13.4 | 3.77 |
| not in place after 1 ms of work without a wait | 3.03 | 9.2 | 7.2 | 8.4 | 14.1 | 3.75 |
| **the same after 0.4 ms** | 2.93 | 8.4 | **6.6** | 7.2 | 13.8 | 3.87 |
| **couriers offer their cores,** after 16 streams | 2.99 | 8.0 | 7.4 | **4.9** | 13.0 | 3.78 |
| a polling loop that does not offer its core | 3.19 | 12.4 | 11.0 | 8.0 | 15.8 | 4.10 |
| one courier that offers, and never in place | 2.86 | 6.8 | 6.3 | 3.8 | **28.9** | 4.44 |

The same sitting had three runs without zones. The host disturbed one, which spoilt their pooled p99s. Another sitting tried both changes together:

| | p50 | p99 | cores | in zones: p50 | p99 | cores |
|---|---|---|---|---|---|---|
| as it was | 2.45 | 10.2 | 3.36 | 3.36 | 10.4 | 3.88 |
| both, with an offer after 16 streams | 2.43 | 7.6 | 3.47 | 3.25 | 8.4 | 4.00 |
| **both, after 4 streams** | 2.40 | **7.2** | 3.44 | 3.19 | **8.2** | 3.98 |
| after 16, and not in place during a broadcast | 2.40 | 9.2 | 3.53 | 3.16 | 8.5 | 4.02 |
| after 16, and the loop offers its core after each round | 2.56 | 8.0 | 3.42 | 3.42 | 9.0 | 3.94 |
| after 16, and it does so after each turn | 2.64 | 9.3 | 3.51 | 3.46 | 10.7 | 4.00 |
| after 16, by all couriers, and 0.2 ms for the loop | 2.44 | 8.2 | 3.60 | 3.15 | 9.3 | 4.21 |

That is two runs of 50 s, and one in zones; the host took 126 s from the cores in a second. Rows that differ by under 1 ms in the p99 may not differ at all.
Then the change as built was timed against its parent, alternately, three times each.

| | before: p50 | p99 | cores | after: p50 | p99 | cores |
|---|---|---|---|---|---|---|
| in zones, 8 s | 2.98 to 3.41 | 9.4, 10.9, 12.5 | 3.67 to 3.97 | 2.78 to 3.25 | **7.7, 8.5, 9.0** | 3.76 to 4.06 |
| 7,000 a second, 4 s | 3.63 to 3.97 | 9.9, 10.8, 11.0 | 4.61 to 5.04 | 3.17 to 3.94 | 8.1, 9.7, 10.9 | 4.88 to 5.45 |
| 18,000 a second, 4 s | 5.62 to 6.13 | 15.9, 17.1, 54 | 9.47 to 10.33 | 4.92 to 5.99 | 13.2, 13.9, 20.2 | 9.81 to 10.16 |

So it costs about 0.1 cores at the fleet's load, and 0.4 at 7,000 writes a second.

## What lost

- **Delivering two streams at a time, whenever the loop has nothing else to do,** was our best guess, since replication would then never wait for it. It made the median 0.1 to 0.3 ms worse, and the p99 no better. The watchers are part of the write.
- **Answering the writers before delivering** changed nothing that we could see.
- **Fewer couriers for a crowd** give the best p99, by making the broadcast twice as slow. That was [removed once](220-what-was-bought-for-the-benchmark.md) as bought for the benchmark, and stays out. The offers leave the broadcast about as quick as it was.

## What this does not show

Three nodes and the generator share this machine, so some of the threads that get a courier's core belong to other processes. With a machine for each node the gain is probably smaller. It was not measured there.
