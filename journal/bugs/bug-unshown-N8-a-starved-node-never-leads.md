# unshown-N8 (K141): a starved node never led, once its bid had failed

**Found by** failed runs of CI (page 1210), and shown on 7e9f140d by an independent test of the known cases.

**How it showed.** A lone node was stopped for 150 ms in every 400, and the bucket refused its first bid. It confirmed no write in 94 s, though it ran 62% of the time.

**Cause.** A bidder, like a leader, put nothing after a stall of 130 ms until it had read the records and the head with no stall in between. Those two trips never fitted.
Page 1210 took this for a limit of nodes without voters. The simulation shows three voters stuck in the same way, which may be how stalls left a test of Kubernetes 11 s without a leader.

**Fix.** A process that does not lead counts only stalls of half a second, whether or not it has a put in doubt. The short limit is for promise 4, that a deposed leader uploads nothing. A bidder has never led. Its bid is conditional and may land at any time anyway, and a winner reads the records before it uploads.
The simulation's check of processes that wake already allowed a bidder that long, and is unchanged.

**Still open.** A leader without voters whose lease has lapsed, in an outage of over 15 s, is stuck in the same way for as long as it is starved. Ignoring its short stalls would let it repeat a put after it has been replaced, which the simulation rightly forbids.
Stepping down, to bid again, would cost it the reads that it can answer while only puts fail. Neither was kept. `TestAStarvedLeaderWithoutVotersRenewsALeaseThatHasLapsed` is marked.

**Test.** `TestStarvedNodesConfirmWritesThoughPutsOfTheHeadHaveFailed`, with one node and three. It failed before, and catches a planted mistake. The fix costs nothing.
