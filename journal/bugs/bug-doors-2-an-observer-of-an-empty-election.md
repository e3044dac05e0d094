# doors-2: an observer of an empty election missed winners in a failover

**Found by** an independent test of the clients, with real processes.

**How it showed.** Observers waited on an election with no candidate, through a proxy and package `client`. Their node was paused. One candidate won, proclaimed and resigned, and they heard only of the next. That breaks promise 178.

**Cause.** An observer goes on from its last response, and a node sent none while there was no winner.

**Fix.** Those two ask for a response without a key in that case. They keep its revision, and do not show it to their callers.

**Turned down.** The last revision that the client had seen before the call. It may be old, and the observer would hear of winners from before it began.

**Cost.** One small response. A node of 13136ef0 sends none, and the bug stays there.

**Tests.** `TestAnObserverOfAnEmptyElectionHearsOfAWinnerThatCameAndWentWhileItWasBetweenNodes` in internal/failover and `TestOnlyAnObserverThatAsksIsToldThatNobodyHasWon` in internal/server/proxy failed before.
