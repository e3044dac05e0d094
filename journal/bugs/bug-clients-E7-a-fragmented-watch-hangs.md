# clients-E7: through a proxy, a watch in fragments got no event and no error

**Found by** an independent test of the clients, with real processes.

**Cause.** A stream that cannot pay for a response lets go of its node, and pays ahead for the next try. Any small response that came first gave that payment back, so the replay was shed at the same fragment without end.

**Fix.** The payment stays until a response of that cost has passed, or for a minute, since its watch may have been canceled.

**Cost.** A quiet stream held that memory for ever, so [doors-1](bug-doors-1-paid-ahead-for-ever.md) has replaced this fix.

**Test.** `TestAWatchInFragmentsGetsPastALargeRevisionBesideABusyOne` in internal/server/proxy failed before.
