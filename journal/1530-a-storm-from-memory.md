# A storm from memory is bulk work too

Decision: a pass that is over 16,384 revisions behind gives way and unpacks on a few cores, even if all is in memory, and a long pass's events add up before they are written. 2027-01-10.
On a quiet machine the storm now ends sooner than v0.4.0's, but its writes' p99 is still higher. **Both goals are missed:** 1.5 times the floor, and a p99 that at most doubles.

## The problem

In an outside replay by 50,000 watchers the last was current after 22 s, against v0.4.0's 15, and the writes' p99 was 13.7 ms against 9.3. Since [1010](1010-the-order-apart-from-the-values.md) each value is a zstd frame of its own. Profiles on seven cores showed three costs.

- **Unpacking sets a pass's pace.** It was nearly half of the decoders' work, and they were what the pass waited for.
- **The first seconds had no bound.** Watchers that resume from within the recent records get a pass of their own. That counted as urgent, however far behind it was: it never yielded, and left its values for the streams' senders to unpack, all at once. They took a sixth of the nodes' CPU then.
- **Writes to sockets cost by the second, and not by the event.** Each stream had a turn every 64 ms, however little it held. With 50,000 watchers that took a tenth of the seven cores, beside the clients' reading. [256](256-replay-follows-the-writes.md) had guessed so.

## What was changed

1. **A scan unpacks only the values that are owed,** and goes round the disk cache beyond 64 MiB. This came first, and "before" below has it. Its own gain was not recorded.
2. **A long pass over memory is bulk work.** Its plans are made ahead, in pieces, by at most four goroutines, which also unpack. A watcher that is sixteen times nearer the present gets another pass.
3. **A stream that has only a long pass's events skips up to seven turns,** until it has 96 KiB.
4. **Pieces from memory do not queue with the bucket's blocks.** They did at first, and the latecomers then took 4.3 s.

## The figures

On a quiet machine of 32 cores, three rounds in turn. The host was noisy in v0.4.0's first. These builds lack change 4, and v0.5.0 was not timed. The generator took 9 to 10 cores.

    go run ./bench storm --parts storm --history 4m --warm-up 2s --calm 8s --stock-client --no-disk-check --bucket-dir /dev/shm --cairn-flag=--snapshot-bytes=20000000000

| | caught up, s | floor, s | p99 in the storm, ms | the same, after 2 s | calm p99, ms |
|---|---|---|---|---|---|
| v0.4.0 | 12.4, 8.9, 7.7 | 2.5, 1.6, 1.3 | 133, 41, 46 | 65, 21, 13 | 7.7, 6.9, 5.4 |
| **changes 1 to 3** | 7.2, 6.7, 7.2 | 1.4, 1.3, 1.4 | 69, 63, 72 | 24, 17, 15 | 6.8, 5.4, 6.2 |
| with eight decoders in place of four | 7.3, 7.6, 6.9 | 1.6, 1.5, 1.4 | 47, 72, 61 | 31, 47, 20 | 6.7, 6.5, 7.2 |

On seven cores of a busy machine, with `--scale 0.25 --tasks 4 --history 6m`, the sockets used directly, and all files in memory. A node has one decoder there. The floor was mostly 0.7 to 1.1 s, and the calm p99 2 to 10 ms.

| | caught up, s | p99 in the storm, ms | the same, after 2 s |
|---|---|---|---|
| **three rounds in turn** | | | |
| v0.4.0 | 8.4, 4.7, 3.8 | 83, 29, 38 | 22, 7.7, 6.3 |
| before | 7.3, 5.7, 5.6 | 41, 25, 29 | 11, 7.3, 13 |
| all four changes | 6.5, 5.2, 6.0 | 20, 17, 22 | 5.8, 5.9, 5.8 |
| **one run each, earlier** | | | |
| v0.4.0 | 5.4 | 66 | 9.9 |
| before | 6.8 | 22 | 8.9 |
| change 2 | 5.6 | 17 | 5.1 |
| 2 and 3 | 5.7 | 13 | 7.0 |
| and two decoders | 4.7 | 18 | 15 |
| and a read-ahead that grows only as it is used | 5.2 | 39 | 37 |

So with one decoder v0.4.0 is still quicker. Single runs on that machine prove little: change 3 took the generator from 1.5 cores to 1.3, and its gain in the p99 is within the noise.
More decoders lost on both machines, as in [1011](1011-dealing-side-by-side.md): the later p99 rose. The slower read-ahead showed no gain, and was dropped.

## With few processors to spare

The same seven cores at 7,000 writes a second, with 35 s of history, one run each:

| | caught up, s | latecomers, s | calm p99, ms | median; p99 in the storm, ms |
|---|---|---|---|---|
| before | 33 | 0.1 | 9.9 | 5.9; 49 |
| 2 and 3 | 28 | 4.3 | 9.2 | 4.5; 38 |
| 2 to 4 | 30 | 0.6 | 11 | 4.8; 36 |

At 12,000 a second the calm load fills the cores by itself. Neither build had caught up when it was stopped, after 115 s before and 70 s with changes 2 and 3. The writes kept their rate.
No brake that follows the writes was built, and [page 1570](1570-ten-times-through-a-stall.md) has the storm at ten times, and the whole hour.

## What it costs

A watcher in a crowd that is far behind gets its events up to half a second later, until it is live. One that is over 16,384 revisions behind in memory gives way, as the latecomers show.

## What stands in the way

- **The floor has no store and checks nothing.** On seven cores it takes about 6 core-seconds. The storm takes 26, of which the benchmark's own clients take 7. So one machine cannot show 1.5 times.
- **The first quarter second is the worst** in nearly every run on seven cores, with 30 to 50 ms, and it sets the p99 of a short storm. The takeover's backlog and all the new connections fall in it. Why 32 cores with stock clients do worse than v0.4.0 in the first 2 s was not traced.
- **A short history is sometimes downloaded twice:** 1.45 to 1.6 times its size in place of 0.8, in four of those six runs, and in none of v0.4.0's. We believe that the pass turns back for latecomers, and drops a read-ahead that no longer goes through the cache.
