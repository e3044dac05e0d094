# What the fixes since v0.5.0 cost

7e9f140d and 071e0cc2 took turns, four times each, on one virtual machine with 32 EPYC cores that ran nothing else. Each ran its own benchmark. The host disturbed the first run of 7e9f140d most.

```sh
go run ./bench fleet --list-after 0 --compact-every 0 --duration 10s --warm-up 2s --tasks 6
go run ./bench heartbeats --keys 300000 --duration 5s --warm-up 1s
go run ./bench failover --calm 0 --tasks 4 --rounds 3 --lasting 1500ms --warm-up 1s --faults kill,pause --proxy
```

| | 7e9f140d | 071e0cc2 |
|---|---|---|
| steady p99, ms | 9.65, 7.66, 7.87, 6.42 | 6.95, 6.14, 6.90, 6.74 |
| steady cores | 3.58, 3.47, 3.47, 3.24 | 3.37, 3.26, 3.39, 3.28 |
| most small writes a second, thousands | 143, 184, 210, 233 | 174, 208, 212, 204 |
| longest gap across a killed leader, median of three, ms | 217, 216, 225, 218 | 235, 232, 265, 207 |
| the same, worst of all twelve | 324 | 309 |
| longest gap across a paused leader, median of three, ms | 416, 410, 386, 462 | 378, 459, 416, 386 |

The steady load, the most writes and a pause show no cost. The gap after a kill is about 15 ms longer, which is outside the range of 7e9f140d's medians but far within that of its single kills, 158 to 324 ms.
Recovery, backups, restores and locks were not timed.
