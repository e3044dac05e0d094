# clients-E1: `Revoke` returned `no leader`, and the lease was revoked

**Found by** an independent test of the clients, with real processes.

**How it showed.** The first attempt entered the log and timed out. etcd's Go client repeated it in silence, and returned the `no leader` that the repeats got.

**Cause.** `admit` refused before anything had asked whether the call might be a repeat. So did a read-only node.

**Fix.** That question is asked where every error leaves: see [clients-E10](bug-clients-E10-npm-is-told-refused.md). A grant or a revocation without an id gets `request timed out` for any refusal that passes.
At a read-only node it gets the reason behind `the outcome is unknown`, with a code on which it is not repeated.

**Cost.** A grant never gets `no leader`. `lease not found` can still answer a revocation that worked, as in etcd: it is true that the lease is gone, and clients match those words.

**Test.** `TestNoCallThatAClientRepeatsInSilenceIsToldThatItWasNotApplied` in internal/server/proxy failed before. `TestRefusedIsSaidOnlyWhenItIsTrue` in internal/server/etcdapi had demanded "refused" for a grant
at a read-only node, which is this bug. It demands it for a put there, and the new test has the grant.

A second reader found the same mistake in [the answer of a full store](bug-callers-7-a-grant-is-told-nospace.md).
