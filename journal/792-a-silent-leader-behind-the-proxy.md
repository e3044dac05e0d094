# A silent leader behind the proxy, with the line open

Result: the p99 to the last watcher meets the goal of 500 ms with 2 s puts, and missed it in three of six runs in an outage. 2027-01-08.

[700](700-the-line-of-succession.md) had not measured it. These runs are of 6fc69dca, on a quiet machine of 32 cores, with the two settings in turn.
They have the fleet's 3,000 writes a second and 50,000 watchers, all behind one proxy, but **only a tenth of its keys**. Each p99 is over the three seconds after the leader was paused.

    go run ./bench failover --tasks 4 --calm 0 --warm-up 2s --rounds 1 --proxy --faults pause-slow-puts,pause-outage \
        --cairn-flag=--succession=auto --cairn-flag=--memory-bytes=16GiB

| ms, each of three runs | `auto`: p99 | `always`: p99 | longest gap between writes, in all six |
|---|---|---|---|
| 2 s puts | 332, 405, 285 | 293, 319, 271 | 223 to 253 |
| an outage | **550**, **612**, 357 | 311, **550**, 448 | 215 to 256 |

No takeover was needless, and each audit passed. The machine's host was busy during the first run of `auto`.

The takeover takes as long in both rows, so the rest is spent after it. The outage is always a run's second fault, when the watchers of the first paused node have moved to the other two.
We guess that the proxy then has more watchers to move, and did not confirm it. We meant to swap the faults, but the benchmark keeps its own order.
Those three further runs, on a machine with over twice as much work as cores, gave 790, 1,369 and 491 ms with slow puts, and 873, 1,411 and 1,379 ms in the outage.

The p99 across a killed leader with `always`, for which the goal is 100 ms, is still not measured.
