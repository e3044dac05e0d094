# clients-E2: through a proxy, `Revoke` returned "refused, not applied", and was applied

**Found by** an independent test of the clients, with real processes.

**Cause.** The proxy gave each of the Go client's silent repeats a new id. The node's refusal was true of that id, and the proxy passed it on as if of the call.

**Fix.** The proxy's errors leave through the same function as a node's, also those of its door and of its path without a goroutine: see [clients-E10](bug-clients-E10-npm-is-told-refused.md).

**Cost.** As in [clients-E1](bug-clients-E1-no-leader-but-revoked.md). The Go client repeats a grant that an overloaded proxy turns away, as it does at a node.

**Test.** The cases "through a proxy" of `TestNoCallThatAClientRepeatsInSilenceIsToldThatItWasNotApplied` in internal/server/proxy failed before.
