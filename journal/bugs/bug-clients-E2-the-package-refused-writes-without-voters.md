# clients-E2: package `client` refused writes that a cluster without voters could take

**Found by** an independent test of the clients, with real processes.

**How it showed.** At 3,000 writes a second and a bucket of 500 ms, the package itself refused two thirds.

**Cause.** The gates of a node and a proxy open when writes commit through the bucket. That of the package was never told, and a proxy did not pass it on to another.

**Fix.** The picker tells the gate, and a proxy says so in its view.

**Tests.** `TestWithoutVotersAClientHoldsBackNoWrite` in client and `TestAProxyTellsItsOwnClientsThatTheClusterHasNoVoters` in internal/server/proxy failed before.
