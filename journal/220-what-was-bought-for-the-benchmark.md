# Taking away what was bought for the benchmark, or for a heap of values

## The problem

Seven mechanisms were tuned on our own generator, or for a heap that held every value. Since [values left the heap](200-values-leave-the-heap.md)
a node takes under 3 GB where it took 8. We removed each in its own commit, and set the rule beforehand: one comes back only if all three
pairs of runs are over 10% worse without it.

| | the commit that removes it | now |
|---|---|---|
| [compressing a log batch in pieces](35-loading.md) | wal: compress a batch in one piece | gone |
| [prefaulting](35-loading.md) | governor: stop prefaulting the heap | gone |
| [huge pages](04-a-leaders-death.md) | governor: stop asking for huge pages | gone |
| [the lane for a rare crowd](03-the-slowest-writes.md) | watch: serve a rare crowd as quickly as any other | gone |
| [the mapped slabs](48-reading-ahead.md) | history: download into the heap, not into mapped slabs | put back |
| [`sched_yield`](47-giving-way.md) | background: stop calling sched_yield | put back |
| [steering GOMAXPROCS](03-the-slowest-writes.md) | governor: leave GOMAXPROCS to Go | put back |

The collector's allowance for garbage also stopped depending on how much of the heap is data.

## What was timed

**All eight changes were timed together, and none by itself.** "With" is "bench: time broadcasts apart, and hold each node to cores of its own",
and "without" is "governor: leave GOMAXPROCS to Go", both as they were before a rebase. They alternated on a 32-core AMD EPYC machine that ran
nothing else, with the stock client and the first commit's generator. There was no warm-up run, so the first run "with" of each of the first two
tables was also its machine's first, which is usually the worst. Times are in ms, in the order of the runs.

    go run ./bench compare --systems cairn --rows steady,kill --duration 15s --warm-up 3s --cores 4

| four cores a node | with | without |
|---|---|---|
| p99 to the last watcher | 41.5, 16.2, 6.78 | 10.0, 10.8, 7.62 |
| p50 | 2.22, 2.12, 2.28 | 2.06, 2.17, 2.20 |
| a broadcast to its last watcher, p50 | 26.7, 27.6, 28.0 | 14.1, 14.3, 15.8 |
| p99 across a leader kill | 128, 81.1, 39.5 | 46.2, 60.3, 140 |
| CPU of the nodes, cores | 4.83, 4.91, 5.12 | 4.92, 5.04, 4.93 |
| loading, s | 28.6, 20.4, 20.4 | 21.1, 21.8, 21.3 |
| a node's peak memory, GB | 2.81, 2.87, 2.90 | 2.69, 2.69, 2.63 |

    go run ./bench compare --systems cairn --rows steady --duration 15s --warm-up 3s

| all share 32 cores | with | without |
|---|---|---|
| p99 to the last watcher | 27.3, 6.27, 7.40 | 10.1, 10.8, 10.0 |
| p50 | 2.95, 2.81, 2.77 | 3.37, 3.34, 3.21 |
| a broadcast to its last watcher, p50 | 40.6, 38.5, 39.2 | 16.5, 15.6, 15.5 |
| CPU of the nodes, cores | 5.84, 5.82, 5.69 | 6.27, 6.37, 6.15 |
| loading, s | 21.2, 16.3, 14.9 | 19.1, 19.0, 18.1 |

The slabs are used only in replay, and most yields are there too. So each of those runs was followed by a small storm, with caches
small enough that it has to stream from the bucket.

    go run ./bench storm --stock-client --cores 4 --scale 0.1 --rate 3000 --history 80s --parts storm --calm 3s --warm-up 1s \
        --cairn-flag=--cache-bytes=67108864 --cairn-flag=--recent-bytes=67108864

| four cores a node | with | without |
|---|---|---|
| confirm p99 in the storm | 31.9, 35.9, 33.3 | 58.5, 66.3, 52.7 |
| confirm p99 in the calm | 4.19, 4.63, 4.77 | 5.36, 3.95, 5.03 |
| all caught up, s | 6.2, 5.8, 5.8 | 5.6, 5.0, 6.6 |

The host kept this second machine's cores waiting for 47, 15 and 4 s in all during the runs "with", and for 27, 20 and 6 s during those "without".

## What we chose

- **The lane goes.** A broadcast takes half the time or less. The p99 of other writes may pay for that: it is worse in two pairs of three on 32 cores.
- **Huge pages, prefaulting and the log's pieces go.** Nothing that they were for is worse in all three pairs. The kill had the
  [deathwatch](09-the-deathwatch.md), and we did not time a death that takes both processes, which small pages must make slower to notice.
- **Steering GOMAXPROCS is back.** On 32 cores the median was 14 to 19% worse in all three pairs, and the CPU 7 to 9%. The p99 was worse in only two.
  With four cores, where steering does nothing, the median did not move. That points to steering, but is no proof.
- **`sched_yield` and the slabs are both back.** The storm's p99 was 58 to 85% worse in all three pairs, and these two were built for it.
  We did not tell them apart, nor rule out huge pages and prefaulting. One of the two may well be needless.

Loading was slower without them all in the four pairs that were not a machine's first, by 4 to 21%. The rule lets that pass.

## Later: the lane and huge pages by themselves

The mixture that remained had a worse p99 than e9d9fb2 in three pairs of three, so we timed these two apart. One build reverted the commits that
removed huge pages and prefaulting, and another reverted the lane's removal as well. Each also ran with `--cairn-env GODEBUG=disablethp=1`, which
turns the first two off. The command was the second one above.

| | p99 to the last watcher | a broadcast, p50 | cores |
|---|---|---|---|
| neither, as it now is | 10.6, 10.4, 9.77 | 15.3, 14.9, 13.7 | 5.70, 5.95, 5.56 |
| huge pages | 10.5, 10.3, 7.82 | 14.9, 14.8, 13.5 | 5.65, 5.75, 5.38 |
| the lane | 7.44, 6.25, 10.7 | 39.9, 39.7, 39.5 | 5.70, 5.74, 5.82 |
| both | 6.71, 7.79, 6.23 | 39.2, 41.6, 36.3 | 5.59, 5.82, 5.54 |

Huge pages make no clear difference. The lane does lower the p99, by about 3 ms in five pairs of six, and we still leave it out. It does so by making
3,000 watchers wait 25 ms longer for each broadcast. They get about a tenth of all deliveries, though their write counts once in that figure.

## What is not known

The last form of the allowance for garbage has not been timed by itself: the first runs had a fixed 1,280 MiB, and
it now grows to the size of the live heap, so that millions of keys are not marked too often. Runs of 15 s have only 15 broadcasts, and their p99 is noisy.
