# platform-P6: one writer escaped `--read-bytes`, and starved every reader of the prefix

**Found by** an independent test of the product as a platform, on v0.5.0.

**How it showed.** A client that repeated a losing compare-and-set got 1,200 KB a second under a limit of 100. Eighteen seconds after it had stopped, a read of one byte was still refused.

**Cause.** The gets and previous values in the response to a write were paid for, but nothing made that write wait.

**Fix.** A write that has changed nothing waits as a read does. One that reads beside a change pays first. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestReadsThatAreUnderWayTogetherDoNotPassARateTogether` and six cases of `TestWhichCallsCountAgainstARateAndWhichWaitForIt` in internal/server/etcdapi failed before the fix. One of those, the deletion that fails and reads the key, had expected the fault, and now expects a wait.
