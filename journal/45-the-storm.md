# Making the storm fast, and gentle

The first storm at full size took 12.6 s for three minutes of history, against a floor of 1.1 s, and confirm p99 was
223 ms. [42](42-slow-clients.md) had three suspects. All were guilty, and there were more.

    go run ./bench storm --history 6m --parts storm --cairn-flag=--enable-pprof --cairn-env GODEBUG=gctrace=1

One run of each, on 32 cores that other work was using, and with lengths that differ, so only large steps mean
anything. "Typical" is read by eye from the p99s of quarter seconds in mid-storm.

| | history | load average | caught up, s | p99, ms | typical, ms |
|---|---|---|---|---|---|
| before | 3 min | 42 | 12.6 | 223 | 15 to 70 |
| plans, buffers used again, a timer for each stream (9f96af1) | 3 min | 40 | 7.4 | 91 | 15 to 35 |
| the same, under the governor | 6 min | 46 | 10.3 | 82 | 15 to 35 |
| turns in place of timers, three decoders (72f5aaf) | 6 min | 19 | 9.4 | 111 | 12 to 50 |
| the same, with `GOMAXPROCS=20` | 6 min | 22 | 9.3 | 66 | 6 to 13 |
| the governor doubles sooner | 14 min | 41 | 14.4 | 58 | 4 to 10 |
| decoding into old memory (94baedc), 16 processors (5d108fe) | 1 hour | 40 | 58.8 | 18 | 7 to 15 |

**A pass was one goroutine**, and most of its time went on finding a record's watchers and encoding its event. Neither
changes anything, so the goroutines that decompress a block now do both, while it is in their cache, and hand the pass
a *plan*. A plan that was made before a watcher boarded is made again.

**Garbage.** Each revision left behind its download, its decoded form and its event. A collection of a 5 GB heap takes
a second of CPU, so its frequency is what counts. Events are now counted references that gRPC frees once written, and
a scan uses its buffers again. With the first two, a node made 230 MB of garbage a second; a third of that was decoded
records, which went next.

**The cache.** A long scan wrote every chunk through a cache far too small for it, on the log's disk. In the first run
confirms were four times slower than reads, which suggests that syncs were waiting. Long scans now go round it.

**Waking streams.** A stream woken for each event pays a system call for each. The first cure was a timer of 62 ms for
each stream. A trace showed 28 s of waiting for a processor in 2 s, two thirds of it after those wake-ups. The
likely reason is a key that thousands watch, which sets all their timers at the same instant. With one queue, served
at an even rate, the same trace showed 5.6 s.

**A wrong guess** was that this would be enough. p99 did not move until the node had processors to spare: the governor
let eight be 70% busy. And more is not better: in one run, p99 during a collection reached 18 ms with 16 processors and
29 ms with 32. Hence a fixed headroom.

**Another** was that the generator was to blame. A second one, in a process of its own, saw a p99 of 35 ms in the run
with `GOMAXPROCS=20`, and 12 ms in the next. Its own lag, 3 to 4 ms, is the kernel's queue on a machine that is three quarters busy.

**Memory.** The hour peaked at 8.15 GB. The storm's buffers are some 600 MB, and the collector added a quarter to
everything. Garbage now gets what the buffers leave of a fixed allowance (f30cc7f). The next hour, on a machine
that was swamped, peaked at 8.13 GB, so this is not shown to help.

**The first quarter second.** Even once a takeover was quick, the writes just after it had a p99 of 199 ms, while 3,000
connections were opened. We had a node let in four a millisecond (f37a111), and the generator yields between its dials.
With both, that quarter had 44 and 48 ms, and a storm of one minute went from 133 ms to 30. Their shares were not separated.

The pacing was then taken out again (5a53e83), because the dead leader's watchers wait at the same door, and they are the
main job. At full size, in alternating runs, the p99 across a kill was 159, 245 and 255 ms with it, and 125, 116 and 185 ms
without; the takeovers happened to be quicker in those too, by 17 to 130 ms. With more connections it would cost more.

## The second round

Measured again, fifteen minutes of history took 16.2 s, 3.7 times the floor, with a p99 of 24.6 ms against 2.6. The guesses
were collector assists and decoding values that nobody wants; but with 50,000 watchers somebody wants nearly every value.
The causes were [the kernel's run queue](47-giving-way.md), and [the read-ahead's window and garbage](48-reading-ahead.md).
The slow first quarter second went without any pacing in the node: it was 7 to 11 ms in two storms of a minute.

| an hour | cores | caught up, s | times the floor | calm p99, ms | p99, ms | peak memory, GB |
|---|---|---|---|---|---|---|
| above | 32, busy | 58.8 | 3.9 | 8.4 | 18.3 | 8.15 |
| a new transport, yields, a wider window (6f91a48) | 24, the rest busy | 43.4 | 3.1 | 4.8 | 11.2 | 7.90 |
| downloads outside the heap (ca14c06), twice | 24, idle | 44.3, 46.6 | 2.8, 2.6 | 2.7, 2.8 | 788, 477 | 7.52, 7.49 |

**The last row's p99 is the disk's.** The emulator does not sync, so writing an hour in four minutes leaves dirty pages to pile
up. In the second run `/proc/meminfo` showed 10 GB of them written at 2 GB/s in the storm's first five seconds, and for those
seconds the logs' syncs waited while reads did not. Afterwards nine quarter seconds in ten had a p99 under 11 ms. The
benchmark should sync before it measures the calm, and does not yet.

With etcd's own kind of client (`--stock-client --history 10m`, before the last changes, on a busy machine) catching up took
11.0 s and p99 was 33 ms against 2.6; the generator itself lagged by 13 ms, for gRPC's goroutines do not give way.

## What is left

An hour takes 20 cores for 45 s, and twice the floor would need more than all 24. Of that CPU the clients take over a third,
and the nodes' writes to sockets, their copies and their decompressing a quarter. Finding a key's watchers in the interval
tree is a twentieth, nearly all cache misses, and a flat array for each pass would probably save most of it; it was not built.
