# Idle streams stopped sign-ins through a proxy

**How it showed.** With 3,600 idle watch streams of a stranger's, every sign-in through a proxy was refused (S10). Thousands of idle clients of package `client` had
much the same effect, since each follows every node on a stream without credentials (X14).

**Cause.** Sign-ins shared the anonymous ledger with streams that last for ever. The spare account that was to save them is for each connection, and a proxy has only one.

**Fix.** Sign-ins have a ledger of their own, of the same size. Each connection's first `Follow` has an account of its own, which the limit on connections bounds.

**Tests.** `TestIdleStreamsStopNoSignInOnTheirOwnConnection` and `TestFollowingTheClusterOnceTakesNothingFromOtherAnonymousCalls`. Both original reproductions, with real processes, pass.

**Cost.** Callers without credentials can hold a sixteenth of the limits between them, and not a thirty-second.
