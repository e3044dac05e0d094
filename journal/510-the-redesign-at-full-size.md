# 510: The redesign at full size, and what failed on the way

All timings are of the whole fleet (600,000 keys, 3,000 writes a second, 50,000 watchers) on a 32-core machine that ran nothing else, with every answer checked. None was wrong.
[The manual](../docs/performance.md) has the medians and the commands.

## What each step gains

| | v0.2.0 | the fixes alone (fd77b4e) |
|---|---|---|
| steady p99, ms | 11.8, 11.5, 10.5 | 10.6, 9.2, 10.1 |
| p99 across a kill, ms | 814, 990, 846 | 542, 613, 958 |
| the nodes' cores | 5.8, 6.0, 5.7 | 5.6, 5.7, 5.7 |

So the fixes cost nothing that shows. [The takeover](440-a-takeover-in-two-trips.md) (01d0cc7) then alternated with v0.2.0, five kills to a run. These are the p99s in ms:

| run | v0.2.0 | 01d0cc7 | seconds that the processors waited for the host |
|---|---|---|---|
| 1 | 914, 728, 833, 946, 672 | 245, 1459, 2724, 2762, 6469 | 2,674 and 1,663 |
| 2 | 720, 649, 731, 790, 601 | 301, 175, 216, 320, 149 | 795 and 2 |
| 3 | 668, 756, 701, 771, 630 | 160, 227, 208, 378, 200 | 2 and 6 |

The gaps of the first run stayed under 550 ms, so its seconds were spent catching up. We blame the host, but v0.2.0's run lost as much time and did not show it. When in each run that time went is not known.

With [the outage lease](460-the-outage-lease.md) and zones as well (5dc873a), in three runs:

| the leader is | p99, ms |
|---|---|
| killed | 224, 211; 176, 233; 174, 403 |
| stopped (gaps) | 190, 180; 203, 164; 184, 193 |
| killed, with 2 s puts | 3828, 3372; 2740, 2686; 2882, 2871 |
| unplugged, behind the proxy: medians of seven | 899; 816; 692. v0.2.0, one death each: 1533; 1107; 1213 |

- Behind the proxy, writes stop for 470 ms and the p99 is 816. So the next thing to profile is the proxy moving 50,000 watches, and not the takeover.
- The two steady seconds before those deaths had a p99 of 60, 48 and 22 ms, against v0.2.0's 29, 17 and 22. That is too short to tell a regression from noise.
- A backlog of six minutes drained in 19 s, and the p99 meanwhile was 46 ms against 12. Nothing paces a drain on a fast link. A fixed cap on its uploads would never finish with 2 s puts, so none was tried.
- On a quiet machine renewals run at 1.3 times etcd's rate, for a quarter of its CPU. On one core it was 2.4 times. Each of the 96 callers waits for its answer, so the rate is set by the 1.2 ms that one takes.
- `go test -short ./...` took 198 s on four cores, with an empty build cache.

## Failures

| what failed | cause | what was done |
|---|---|---|
| seeds 227, 2024 and zoned 583 at 4a10a22 | Hung uploads kept records that were spilled. | Mended in 77ae071. |
| seed 3674 at 4a10a22 | A winner that slept kept the outage lease. It passes with that one line of 77ae071 alone. | The same. |
| seed 5474 at 4a10a22 | A backlog had not drained in a minute. Not traced; zoned seed 677 was a steady drain. | The check now asks for steady progress. A second reader found it too loose, and its stricter form is in. |
| the power cuts, seed 49901 | Every promise held, but nodes logged an error after 3 s without a leader. | That is a warning for the first 30 s. The same seed then passed. |
| `TestNodesKilledWithReallyFullDisksKeepEveryPromise`, under the race detector | With a load average near 200, 80 writes a second did not fill the disks in time. | Nothing. |
| `TestAPIServerRidesThroughLeaderKillsWithoutListingAgain` | One of eight watches of one watch cache ended, and seven saw every update. So the cache had not lost its place, and we take it to have dropped a slow reader. The load average was over 200. | It had been moved beside the fault tests to save time, and runs alone again. |
| `TestAQuietWatchOutlivesAChangeOfRightsThoughItsLastEventIsCompacted` | The watch is ended as compacted in 3 of 1,800 runs, and in 2 of 1,800 at v0.2.0. Not traced. | Nothing. |

50,000 fresh seeds from 108000001, and 5,000 zoned ones, passed at d29e9c3. The protocol has not changed since.
