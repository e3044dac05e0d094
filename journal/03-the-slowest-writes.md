# The slowest 1% of writes: the collector, and the key that thousands watch

## The problem

At full size on a quiet 32-core machine, v0.1.0 took a write to its last watcher in 3.1 ms at the median and 12.6 ms
at p99. A server that only relays took 1.0 and 2.9 ms. A CPU profile was flat (a quarter system calls, a tenth waking
threads, nothing of ours above 3%) and said nothing of the tail.

So we matched every slow write against what else was going on: each node's collections (`GODEBUG=gctrace=1`), each
change of the key that 3,000 connections watch (once a second), and each sync or step of the replica that took over
2 ms. That took a throwaway patch that logged those times. Every figure below is one run of 21-24 s of

    go run ./bench compare --systems cairn --rows steady

| a write that is due during | share of writes | their p50 | share of the slowest 1% |
|---|---|---|---|
| a collection on any node | 1.2% | 8.3 ms | 55% |
| a broadcast | 1.5% | 5.6 ms | 31% |
| a slow sync | 1.1% | 2.9 ms | 7% |
| none of these | 96% | 2.6 ms | 4% |

Two things that each touch just over 1% of writes *were* the p99.

## The collector

A cycle takes about a second of CPU, for some three million objects, every 14 s. Go marks on every idle processor, so
for 50 ms one node occupied all 32 cores, and the other nodes and its own network polling waited.

| GOMAXPROCS | cycle | p50 of writes during one | p99 of all |
|---|---|---|---|
| 32 | 50 ms | 8.3-10 ms | 8.3, 8.5, 9.4, 12.6, 13.5 ms |
| 8 | 160 ms | 3.3-3.4 ms | 6.8, 7.4, 8.2 ms |
| 4 | | | 36 ms |
| 2 | | | 297 ms |

Eight is best at this load and too few for a storm or for 20,000 writes a second, so package `governor` moves the
number with the load (36a68da). Its first thresholds were too tight: at 15,000 writes a second p99 was 76-133 ms,
against 37 ms with 32 fixed. It now doubles when too few have been idle for 400 ms, which is longer than a
cycle: [the storm](45-the-storm.md) settled how few.

## The broadcast

The hub woke a thousand streams at once on each node. Go polls the network only when nothing is runnable, so
acknowledgements and commit notices waited behind all of them. Now the hub wakes a revision's first 32 watchers itself,
and one goroutine wakes the rest, yielding after each (02d7455). The queues stay short, and the broadcast took no longer
(16 ms either way, most of it the generator's).

| | p50 of writes during a broadcast | p99 of all |
|---|---|---|
| all at once | 7.7 ms | 9.1 ms |
| a few at a time | 4.5-5.9 ms | 6.8 ms, and 15.4 ms in the machine's first run; 6.5-7.3 ms with the patches below |

## Wrong guesses

These were tried as throwaway patches, and none is in the history but the last.

- **No collection at all** (`GOGC=off`) was *worse*: 15.5 ms. Touching fresh memory in a virtual machine costs more than
  collecting. For the same reason the first run on a new machine is always the worst, by about a factor of two.
- **A thread blocked on each peer's socket**, bypassing Go's poller: p50 2.60 against 2.44 ms, and 0.7 more cores.
- **gRPC's stream workers**, and **always writing to peers inline**: no difference beyond noise. Long-lived watch streams
  take up all the workers anyway.
- **Snapshots** were our first suspect. Turning them off changed p99 from 9.4 to 8.3 ms, within the spread.
- **A third of the objects** went when the key index became one allocation for each key (68f29ee). A cycle's CPU time
  did not measurably change. It stays because the code is no longer for it.

## What is left

The median is the machine's: a linearizable read, which adds one round trip between nodes to the relay's path, takes
0.6 ms more. So a hop costs about 0.3 ms here, mostly in waking an idle core, and a write makes four and a sync.
Followers could commit one hop sooner by counting the leader's sync and their own, without being told. We did not build
that: it gains a tenth, and gives up the rule that a follower shows only what a leader has called committed.

Every run on that machine, the relay's too, has a maximum near 210 ms, which looks like TCP's retransmission timer. We
did not track it down.

## Later: stage by stage

With [less to mark](34-what-the-collector-marks.md) and [a transport of our own](08-our-own-transport.md), collections
were 3-20% of the slowest writes, and broadcasts 47-77%. Another throwaway patch stamped each revision on each node.
Medians, in ms, of a write that took 2.56 in all:

| generator | to a node | to the leader | to a follower | waits for the log | sync | acknowledgement | commit notice | hub | to the client |
|---|---|---|---|---|---|---|---|---|---|
| 0.19 | 0.25 | 0.19 | 0.22 | 0.13 | 0.33 | 0.18 | 0.31 | 0.24 | 0.09 |

No stage stands out: each is mostly the waking of an idle virtual core. And 2% of writes lose a race and go round twice,
so the p99 cannot be much under twice the median. That leaves the broadcast.

**A rare crowd is served gently** (76acc79): by one courier, who [offers its core](47-giving-way.md) after every eight
streams. That broadcast then takes 32 ms rather than 15, and the hundred writes due meanwhile hardly notice it.

| alternating, 20 s each | p99 | p99.9 |
|---|---|---|
| four couriers | 14.1 (the machine's first run), 8.39, 7.59 | 20.0, 14.4, 13.3 |
| one, giving way | 5.36, 6.49, 5.45 | 9.82, 11.4, 8.01 |

Part of that gain is surely the generator's, which has all 3,000 watchers in one process. And it would be a loss where
crowds are more than 1% of writes. So a crowd counts as rare only after 200 revisions without one; otherwise it has
four couriers.

Tried as patches, and dropped:

- **Sending to followers before waking the log and the hub**, with more inline writes, moved 0.1 ms out of two stages and
  0.07 into two others.
- **Followers committing for themselves** was only thought through again. A client could be answered by a follower before the
  leader knew of the commit, so reads would have to wait for more than the leader's committed index. That is a change to
  the checked protocol, for about 0.25 ms.

The maximum near 210 ms is one connection stalling at a broadcast, about once a run. It comes with our generator's own
client on Linux 6.18, and not with `--stock-client`, nor in our few runs on a later kernel. We still don't know why.
