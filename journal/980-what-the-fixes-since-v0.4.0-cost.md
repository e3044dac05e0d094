# What the fixes since v0.4.0 cost

Found: the fleet pays nothing that shows, and the most small writes a second fell by 6%. That is not mended. 2027-01-10.

The builds took turns on one 32-core machine, with the commands at the top of [the figures](../docs/performance.md). Every run passed its audit.

| | 89b83890 | ac7fbe99 |
|---|---|---|
| the fleet's p50, ms | 3.93, 3.24, 3.95 | 3.43, 3.39, 2.96 |
| p99, ms | 10.3, 7.6, 149 | 38.4, 8.3, 7.6 |
| the nodes' cores | 4.65, 4.06, 3.59 | 4.08, 4.10, 3.99 |
| p99 across a kill, ms: the median (worst) of three | 204 (281), 219 (224), 218 (289) | 273 (397), 224 (233), 187 (362) |
| most small writes a second | 188,963, 196,830, 201,633 | 185,956, 185,446, 185,521 |
| the nodes' CPU for each, µs | 79.2, 76.8, 75.3 | 82.0, 81.6, 83.3 |

Each build had one stall in its steady runs, whose cause was not sought. The higher median that [920](920-a-checkpoint-on-each-disk.md) feared is not there. The new build had the two worst kills, which nine of each cannot tell from chance.

Profiles of all nodes under `heartbeats --keys 100000`, on a noisier host, put 6.4 s in the checkpoint's keeper, for about 1.5 million writes. That is over 4 µs a write, of the 5 that were added.
Of those 6.4 s, `PackSummaries` took 2.6, the rest of `extendTrail` 2.2, and the keeper's other work 1.6. No other new function stood out.
The keeper is off the commit path, so this explains the CPU, and perhaps not the rate. A build without the keeper would tell, and was not run.

An uncompressed trail would trade that CPU for the disk's writes. `KeepValues` could skip values that the cache is known to have, but a mistake there loses what the checkpoint exists to keep. Neither was tried.
