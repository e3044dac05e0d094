# 200,000 fresh seeds on the last build

Each batch ran all thirteen searches of the simulation:

```sh
go test ./test/sim -run '^Test[A-Za-z]*Seeds(WithCheckpoints)?$' -first FIRST -seeds N -failures 20
```

A batch has 1.63 times N seeds, since the smaller searches each run a share of N. A seed costs about 0.19 core-seconds.

| build | first seeds | N | seeds | failed |
|---|---|---|---|---|
| d8e9078c | 1400000000, 1400100000, 1400200000 | 8,000 | 39,120 | 1 |
| d8e9078c | 1400300000 | 8,000 | stopped after eight searches, to free the machine | 0 |
| 23bb854d | 1500000000 to 1509000000, in steps of a million | 12,400 | 202,120 | 9 |

**No seed lost a write or gave a wrong answer, but ten failed a rule about progress.** All ten fail on both builds, and all in the last part of a run, which cuts the network for good.

| search | seeds | failure |
|---|---|---|
| `TestCutSeeds` | 1400100206, 1502000406, 1504000325 | no write was confirmed for 5 s |
| `TestLightSeeds` | 1500000057, 1501000379 | the same |
| `TestZonedSeeds` | 1502000453, 1508000822 | the same |
| `TestSeedsWithCheckpoints` | 1500000759 | the same |
| `TestSeeds` | 1509012257 | the same |
| `TestZonedSeeds` | 1509000556 | the lead keeps moving |

## The nine stalls

We read the traces of five. Each has the simulation's slowest bucket and a backlog of 4 or 16 KiB, and a takeover had just ended or was under way when the time ran out.
In two, the smaller side won first, which is a known issue. In two more, the leader was cut off from all its voters, and needed several slow puts to give them up before it gave way. In the fifth, one takeover was slow while two nodes restarted.

A seed that fails is not checked to its end. So, as a diagnosis only, we ran all nine again with a limit that was 2 s longer, and each then passed every check. The test's limit is unchanged, and the seeds still fail.

## The lead that keeps moving

Seed 1509000556 has seven nodes, and 26 of the 42 directions of their links are cut. Two nodes each lead for six or seven seconds, find that "a majority cannot reach this node", and give way to the other.
Each move leaves the cluster without a leader for under a second. The run ends at the fourth takeover, so we do not know whether it ever settles, and the checks at the end of a run were not made. We did not trace the cause.

Neither is fixed. A fix changes when a leader gives way, and would have needed all these seeds again. Both kinds are in [the list of known stalls](../../test/known/README.md#stalls-that-end-by-themselves), each with a test that `-known` runs.
