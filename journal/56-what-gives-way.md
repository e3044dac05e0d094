# What gives way at ten times the load

The runs and their commands are in [scaling.md](../docs/scaling.md). I expected 500,000 watchers to be the hard part.
They weren't: twelve learners used one core each at 10,000 writes a second. The leader was.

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

## Not built

- **Compressing once.** At 30,000 offered, s2 for the streams was 37% of the leader's CPU, on much the same bytes fourteen times.
- **Learners fed by followers.** It would take both limits off the leader, for one more hop to a watcher. It is the
  change that would let watch capacity grow without end.
- **Bounded steps, with acknowledgements first.** A step takes its whole inbox. Under overload that took 500-860 ms,
  beyond `--leader-timeout`, and healthy leaders were deposed. A bound alone wouldn't do: acknowledgements would still
  wait behind requests.
