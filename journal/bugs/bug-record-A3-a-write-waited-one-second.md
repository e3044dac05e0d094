# record-A3: with package `client`, a write waited one second for its rate instead of five

**Found by** an independent check of a record of requests, on v0.5.0.

**How it showed.** A put with a deadline of 30 s was refused after 1.4 s.

**Cause.** A node waits for half of a deadline, and each copy has its own, of about 2 s.

**Fix.** One last copy follows, with the time that is left. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestAWriteWaitsItsWholeTimeForARateOnEveryRoute` in internal/server/proxy tries four routes, two kinds of write, and both with and without an id. Eleven of the sixteen failed before the fix.
