# unshown-N6, also K140: after a pause, compare-and-sets on hot keys keep throughput low

**Found by** an independent test of the known cases that had no test, on v0.5.0. It is open, as known issue 102.

**How it shows.** Half of 3,000 updates a second went to 100 keys, and each loser tried again at once. After a pause of 3 s only 300 to 600 a second were confirmed, for over 150 s. Without the hot keys it was over in 4 s.

**Cause.** Not traced. The figures fit [page 1110](../1110-no-collapse-after-a-stall.md): the losers' attempts fill the nodes, and the round trip stays longer than a hot key can afford.

**What was tried.** Nothing beyond that page.

**Test.** None: it takes real processors that are full, which the simulation does not model.
