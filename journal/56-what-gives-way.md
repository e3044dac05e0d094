# What gives way at ten times the load

I expected 500,000 watchers to be the hard part.
They weren't: twelve learners used one core each at 10,000 writes a second. The leader was.

## The runs

Three voters, and the generators as in [scaling.md](runs/run-2027-01-05-separate-machines.md), with `--tasks 3` for 2.5 GB. Median / p99 in ms to the last
watcher, of the worst generator, at each rate offered. A step lasted 12 s; with 10 GB, 15 or 30 s. Each row is one run.

| learners | data | writes go to | commit | 10,000 a second | 20,000 | 25,000 | 30,000 |
|---|---|---|---|---|---|---|---|
| 12, uncompressed | 10 GB | voters | cdb92bb | 31 / 299 | at 15,000 already 1,456 / 3,048 | | |
| 4, uncompressed | 2.5 GB | voters | cdb92bb | 11 / 811 | 159 / 775 | collapsed | collapsed |
| 12 | 2.5 GB | voters | cdb92bb | 12 / 108 | 50 / 2,070 | 161 / 809 | collapsed |
| 12 | 2.5 GB | voters | 60d6b93 | 11 / 53 | 21 / 182 | 230 / 846 | collapsed |
| 2 | 2.5 GB | learners | 60d6b93 | 9 / 396 | collapsed | | |
| 6 | 2.5 GB | learners | 60d6b93 | | 19 / 148 | 30 / 254 | **111 / 1,211** (29,248 a second) |
| 6 | 10 GB | learners | 60d6b93 | | **19 / 244** | | |
| 6 | 10 GB | learners | 60d6b93 | | | | collapsed |

"Collapsed" is a p99 of 9 to 30 s, with 6,000 to 23,500 writes confirmed a second. The last two runs ended with a kill of the leader:

| offered | longest gap | confirmed in the next 10 s | confirm | last watcher |
|---|---|---|---|---|
| 20,000 | 0.26 s | 19,496 a second | 83 / 904 ms | 727 / 1,167 ms |
| 30,000 | 0.42 s | 8,296 a second | 7.6 / 17 s | 6.1 / 17 s |

## Its link

With 12 learners and no compression the leader sent 1,000-1,100 MB/s, which is all that its machine could, on under 3
cores. Loading ran at 75 MB/s, that is 1,050 over 14. With s2 on the streams, 10,000 writes a second took 315 MB/s rather than
680, and the cluster reached 25,000 rather than 15,000.

## Its steps

A profile (`--enable-pprof`) as the load rose from 10,000 to 20,000 a second had the leader in a step 63% of the time,
and 46% of that was `Transport.Send`. A step writes to a socket itself to save a hand-off, and each stream may take a tenth of
the caller's time so. That is a fine bound for two followers and none at all for fourteen.

Now only voters are written to from the step ("node: leave writing to learners to their streams' goroutines", 60d6b93).
One run each, with 12 learners, as median / p99 in ms to the last watcher:

| writes a second | before | after |
|---|---|---|
| 10,000 | 12 / 108 | 11 / 53 |
| 20,000 | 50 / 2,070 | 21 / 182 |
| 25,000 | 161 / 809 | 230 / 846 |

Sending fell to 5% of the step's time. The limit didn't move, because the leader's machine was by then out of cores,
and on this network the differences in p99 may be luck.

## Mended afterwards, and not measured again at this size

- At 30,000 a learner with 83,000 watchers won the lease over two idle voters, and was deposed 9 s later. Voters now go first (be2a8d9).
- The leader measured a follower's window from the oldest entry that it still held. One that was further behind than
  `--recent-bytes` was thus fed on until the transport's queue was full, and only then went to the bucket. Three learners
  on bad links did that again and again during one loading (231f12f).

## Not built then

- **Compressing once.** At 30,000 offered, s2 for the streams was 37% of the leader's CPU, on much the same bytes fourteen times.
- **Learners fed by followers.** It would take both limits off the leader, for one more hop to a watcher. It is the
  change that would let watch capacity grow without end.
- **Bounded steps, with acknowledgements first.** A step takes its whole inbox. Under overload that took 500-860 ms,
  beyond `--leader-timeout`, and healthy leaders were deposed. A bound alone wouldn't do: acknowledgements would still
  wait behind requests.

All three were built afterwards: [57](57-overload.md) and [58](58-off-the-leaders-link.md). The last needed more than is
said here, since stale compares collapse a cluster even when no leader is deposed.
