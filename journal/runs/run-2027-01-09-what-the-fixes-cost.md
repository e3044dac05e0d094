# What the fixes since 13136ef0 cost

13136ef0 and 4c53d342 took turns, three times each, on one virtual machine with 32 EPYC cores that ran nothing else. Each ran its own benchmark, and every answer was checked.

```sh
go run ./bench failover --calm 0 --faults kill --rounds 3 --tasks 4 --warm-up 2s
go run ./bench dead --clients proxy --faults leader-unplugged --rounds 2 --tasks 4 --duration 5s --warm-up 2s
go run ./bench heartbeats --keys 300000 --duration 10s --warm-up 2s
```

| | 13136ef0 | median | 4c53d342 | median |
|---|---|---|---|---|
| p99 across a killed leader, ms | 272, 228, 223 | **228** | 278, 213, 272 | **272** |
| its longest gap between writes, ms | 285, 235, 234 | **235** | 277, 213, 275 | **275** |
| p99 across an unplugged leader, behind a proxy, ms | 490, 430, 377 | **430** | 463, 439, 452 | **452** |
| steady p99 behind that proxy, over 5 s, ms | 38, 50, 16 | **38** | 17, 48, 31 | **31** |
| most small writes a second, thousands | 173, 200, 188 | **188** | 185, 174, 198 | **185** |
| the nodes' CPU for each, µs | 79, 75, 75 | **75** | 78, 78, 76 | **78** |

Every median of 4c53d342 lies within the range of 13136ef0's runs. So these runs show no cost, and would miss one of a fifth in a failover.

## The last build

The same commands, and the fleet's steady load, with 215e51f9.

| | 13136ef0 | 215e51f9 |
|---|---|---|
| steady p99, ms | 7.99, 7.88, 7.73 | 8.36, 8.47, 7.60 |
| p99 across a killed leader, ms | 196, 197, 199 | 275, 210, 198 |
| the worst of each run's three kills, ms | 221, 214, 247 | 349, 273, 295 |
| p99 across an unplugged leader, ms | 358, 414, 435 | 448, 436, 462 |
| most small writes a second, thousands | 206, 197, 199 | 199, 190, 193 |

The worst kills and the unplugged leader lie outside 13136ef0's range. Their cause was not looked for.
