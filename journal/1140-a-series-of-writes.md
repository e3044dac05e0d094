# A series of writes is the unit of the step

Decision: the usual small write travels folded, is decided in runs by a shortcut, and shares a state with its neighbours. The step stays one thread, and the log keeps an entry for each write.
No format changes, and entry flag 16 stays unused. 2027-01-10. Stands. The goal of twice v0.4.0's rate at half its CPU is **missed**: this reaches 1.18 times the rate at 0.84 of the CPU.

## The problem

v0.4.0 takes about 200,000 small writes a second, and the trunk had fallen to 166,000. The leader's serial step bounds the rate, and the three nodes' CPU has no large item.

We had suspected the fair queue, the meter of `cairn top`, packing and the building of chunks. Two profiles on 16 busy cores showed this instead, in µs a write, scaled as below:

| | v0.4.0 | the trunk | |
|---|---|---|---|
| the checkpoint, on three nodes | 0 | 5.5 | It is new. |
| the leader's prefetching missed | | 0.5 | It guessed which writes the fair queue would serve next, and with a line for each node it guessed wrong. |
| the gate, the claim, and the queue | | about 0.9 | |
| snapshots | 2.0 | 3.6 | They now use zstd. |
| the meter, and packing | | none seen | |

## The whole

    go run ./bench heartbeats --keys 300000 --warm-up 2s --duration 8s

A quiet virtual machine with 32 EPYC threads, the builds in turn, one generator for all, and every answer checked. The first sitting measured for 10 s.
The later builds include [the loop](1130-one-loop.md) and chunks that followers build, so not all of their gain is this page's.

| sitting | build | thousands a second | the nodes' µs a write |
|---|---|---|---|
| 1 | v0.4.0 | 184, 194, 200 | 84.1, 75.4, 75.5 |
| 1 | changes 1 to 4, and [1141](1141-the-cost-beside-the-step.md) | 200, 193, 215 | 76.5, 74.1, 71.2 |
| 1 | the same, with change 6 | 215, 209, 214 | 71.1, 72.2, 72.4 |
| 2 | v0.4.0 | 197, 206, 206 | 79.7, 75.0, 74.4 |
| 2 | changes 1 to 5 | 223 (while profiled), 234, 225 | 70.9, 65.8, 66.0 |
| 2 | **all** | 235, 253, 243 | 65.3, 60.7, 63.0 |
| 3 | v0.4.0, as a median | 189 | 76 |
| 3 | a later trunk with changes 1 to 5 | 216 | 69 |

At a fixed 50,000 a second on eight cores of a busy machine, the nodes took 78 to 91 µs a write in four runs, and v0.4.0 102 in two. The p99 was 41 to 107 ms, against 39 and 43, so the tail has not gained.
A fifth run, beside a simulation, fell to 30,000 a second, and had no control.

## What each change gains by itself

But for the last, these are single profiles, in µs a write. A machine's speed moved by up to a third between them, so each is scaled by the generator's CPU, which did not change. Rows 4 and 5 end on the quiet machine. Differences under a tenth are not resolved.

| | change | what was measured | before | after |
|---|---|---|---|---|
| 1 | A put or compare-and-set of one key is *folded*: its encoding and a few offsets. The rules see it through messages that are used again. | decoding it, on two nodes | 2.5 | about 0.9 |
| 2 | Its success is encoded by hand. | building and encoding responses | 3.7 | 1.8 |
| 3 | The leader takes up to 32 writes from its queue, and then prefetches just those. | finding the key, as it decides | 0.6 | 0.14 |
| 4 | A series of plain updates modifies one state in place, and is published whole. | publishing to the history, at the leader | 0.5 | 0.25 |
| 5 | A plain update is decided and applied by a shortcut. | from the queue to the log, at the leader | 3.3 | 2.6 |
| 6 | Profile-guided optimisation: `cmd/cairn/default.pgo`. | the second sitting, better in all three pairs | 225,000 a second | 243,000 |

Change 6 costs a second compilation of every package, about 300 core-seconds on an empty cache. Builds with the race detector leave it out. `bench/pgo.sh` makes the profile anew, and a stale one only gains less.

## Wrong guesses

- **We took the step to be bound by memory,** as [630](630-a-shorter-step.md) had found, and so first kept one set of rules for all writes. Changes 1 to 4 then barely moved the rate.
  With the keys prefetched the step was bound by instructions: structures of 300 bytes copied, zeroed and asked whether they are empty. So a plain update has a second form of its rule after all.
  That form may only decline or agree, and tests compare the two on random writes. A new rule for writes must be added to `DecideUpdate`, or make it decline.
- **Runs of a fixed length broke the simulation's overload,** which charges time once for each look at the clock. Two planted mistakes went uncaught. A run is now halved whenever it takes 250 µs, which a slow leader needs anyway.
- Whether an entry may join a series was first found by copying the state, applying, and comparing. The shortcut made that needless.

## Not built

The leader's step now takes 3.8 µs and is 85% busy. Prefetching is 0.45, deciding 0.4, encoding 0.45, applying 0.7, publishing 0.45, and queues, calls and sending the rest. A follower's takes 2.7. These are estimates from those profiles:

| design | could gain | why not |
|---|---|---|
| One entry for a batch (flag 16) | 0.5 µs of the step, and 4 of the 63 | Each write still needs its version, its receipt, its event and its value. Every reader of entries, chunks and backups would change. |
| A thread that decides and encodes ahead, while the step applies as a follower does | up to 370,000 a second | It looks each key up twice, so the CPU rises. Any other kind of write drains it. At 63 µs for the nodes and 33 for the generator, 32 threads end near 330,000 anyway. |
| Using calls' memory again | 2 of the 63 | A call is held by the connection, the gate and the replica, and a mistake would give one client another's answer. |
| Values of up to 1 KiB in the state as well | 3 of the 63 | The copy lengthens every node's step, and the memory of a store would depend on its history. |

Half the CPU is not within reach of any one design. Of the 63, about 14 are gRPC's frames and sockets, 10 the steps, 8 the watchers, 8 the bucket, 8 the collector and the scheduler, and the rest the peers' streams, the checkpoint, the cache and the index.
