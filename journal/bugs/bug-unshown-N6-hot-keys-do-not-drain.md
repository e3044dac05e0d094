# unshown-N6, also K140: after a pause, compare-and-sets on hot keys keep throughput low

**Found by** an independent test of the known cases that had no test, on v0.5.0. It is open in part, as known issue 102.

**How it showed.** Half of 3,000 updates a second went to 100 keys, and each loser tried again at once. After a pause of 3 s only 300 to 600 a second were confirmed, for over 150 s. Without the hot keys it was over in 4 s.

**Cause.** Every node told a loser at every change, and ever more of them when a busy client was slow to come back. Behind a proxy, waiting losers also filled its gate.

**Fix.** [One turn for each key](../1520-one-turn-for-each-key.md), which has the figures and the costs. On a busy machine the script that found it caught up after 10 and 4 s. In one run beside those, v0.5.0 still had 5,299 updates waiting after 25 s.

**Tests.** `TestRivalsOfManyKeysMakeAboutTwoAttemptsEachAndEachKeyIsWrittenEachRoundTrip` and `TestClientsThatAreSlowerThanTheNodeAreNotAllToldAtOnce` in internal/server/rivals, and `TestLosersThatWaitAtANodeKeepNoWriteWaitingAtTheProxy` in internal/server/proxy.

**What is still open.** Through a proxy that shared five cores with the nodes and the load, three runs of six with 10 or 100 hot keys had not drained after 10 s. Two of those were falling further behind.
No test shows that, since it takes real processors that are full. [bench/hotkeys](../../bench/README.md#hotkeys) does.
