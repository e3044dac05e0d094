# record-A1: through a proxy, a write with a request id did not wait for its rate

**Found by** an independent check of a record of requests, on v0.5.0.

**How it showed.** Of 30 puts in turn under `--writes 5`, 20 were refused at once, and for good.

**Cause.** The node left the waiting to the proxy, which did not wait for a repeat, since the node had called its id off.

**Fix.** The proxy marks all but its last copy, and the node leaves the id open for those. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestAWriteWaitsItsWholeTimeForARateOnEveryRoute` in internal/server/proxy tries four routes, two kinds of write, and both with and without an id. Eleven of the sixteen failed before the fix.
