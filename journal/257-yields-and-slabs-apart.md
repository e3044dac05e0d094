*From a branch that never landed. Not ported.*

# `sched_yield` and the slabs, apart

Decision: `sched_yield` is gone, and the mapped slabs stay. 2027-01-05. Stands.

[220](220-what-was-bought-for-the-benchmark.md) put these two back together. We timed each removal alone, by the same rule: it stays only if all three pairs
are over 10% worse without it. Every build had [the throttle](256-replay-follows-the-writes.md), which has since been removed. Each round ran the one with both between the other two.

    go run ./bench storm --cores 4 --scale 0.1 --rate 3000 --history 80s --parts storm --calm 3s --warm-up 1s \
        --cairn-flag=--cache-bytes=67108864 --cairn-flag=--recent-bytes=67108864 --cairn-flag=--memory-bytes=8GiB

| four cores a node, stock clients | with both | without `sched_yield` | without the slabs |
|---|---|---|---|
| confirm p99 in the storm, ms | 12.6, 18.8, 32.8 | 9.1, 16.0, 16.0 | 14.4, 28.1, 16.6 |
| the same in the calm | 12.3, 4.0, 15.1 | 48.9, 11.1, 7.8 | 19.4, 7.3, 10.2 |
| all caught up, s | 4.6, 6.9, 8.4 | 6.4, 6.2, 6.7 | 7.8, 7.4, 6.5 |

No pair was worse without `sched_yield`, so it goes. Only two of three were worse without the slabs, so by the rule they would go too. But 220 found all three pairs
58 to 85% worse with neither and no throttle, which is just what we would then have had. So we kept the one that did worse. Its removal is
"history: download into the heap, since the mapped slabs no longer show".

**The evidence is weak.** The machine's other 16 cores and its disk were busy, as the calm figures show. And what remains, with slabs but
neither `sched_yield` nor a throttle, has not been timed.
