# guards-T8: lists were refused for a limit that they hardly used

**Found by** an independent test of the guards, on v0.5.0.

**How it showed.** Under 10 GB a second, 3,000 callers listed one small key, and up to 18% of the calls were refused.

**Cause.** Every list took a turn, however far off the rate was, and that line holds 1,024.

**Fix.** Only a read that meets a debt joins the line. [Page 1410](../1410-whatever-pays-a-rate-has-waited.md) has the options and the cost.

**Test.** `TestListsThatAreFarBelowARateWaitForNothing` in internal/server/etcdapi. Before the fix 145 of its 1,200 lists were refused.
