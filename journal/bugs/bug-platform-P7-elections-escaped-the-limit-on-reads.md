# platform-P7: an election's `Leader` and `Observe` escaped `--read-bytes`

**Found by** an independent test of the product as a platform, on v0.5.0.

**How it showed.** `Leader` gave 1,400 KB a second under a limit of 100, which `cairn limit list` showed as unused.

**Cause.** Neither handler consulted the rates.

**Fix.** `Leader` is a read of the election's range, and `Observe` pays before each value, as a `RangeStream` does. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestAnObserverIsHeldToARateAndMissesNothing` and a case of `TestReadsThatAreUnderWayTogetherDoNotPassARateTogether` in internal/server/etcdapi. Both failed before the fix.
