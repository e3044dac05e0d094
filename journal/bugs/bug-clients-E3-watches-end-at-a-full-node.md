# clients-E3: a node died, and watches behind a proxy ended though another node had room

**Found by** an independent test of the clients, with real processes.

**Cause.** A stream ended at the first node that refused one of its watches for want of room. It tried another only after a move that evens out the nodes.

**Fix.** It tries another after any move, up to 16 times. Without a bound, a stream that fits nowhere would starve some of its watches in silence.

**Cost.** Such a stream is told a few seconds later.

**Test.** `TestAStreamThatMovesPassesOverANodeWithoutRoomForItsWatches` in internal/server/proxy failed before.
