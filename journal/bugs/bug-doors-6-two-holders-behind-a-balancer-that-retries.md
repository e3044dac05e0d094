# doors-6: behind a balancer that retries, two callers held one lock

**Found by** an independent test of the clients, with real processes.

**How it showed.** HAProxy gave a waiting `Lock` of package `client` to a second node, where it won. The first node woke from a pause, and withdrew the key. A rival then won too.

**Cause.** Both deliveries had one place id. The second got the remembered verdict of the first, and took it for its own put. A withdrawal is harmless only if every later call puts the key again.

**Fix.** Each delivery gives its put a random digest, which the receipt keeps. Only the one that finds its own there may wait in the place, or withdraw it. The other answers that the outcome is unknown, so its sender calls the copy off and sends a new one.

**Options and wrong guesses.** A ticket would have turned the second delivery away, but behind a balancer that spreads calls most first deliveries too, and it would not help older clients. To look whether the id is still open misses two deliveries that run together. To spare every place that is first would bring back [stress-X2](bug-stress-X2-callers-that-gave-up-kept-a-lock.md).

**Tests.** `TestACopyThatComesTwiceIsNotToldThatItHoldsALockByTheOthersPut` in internal/server/etcdapi has three orders, which all failed before.

**Cost.** Nine bytes in the entry of a place. No format changes, since any receipt may have a digest.
