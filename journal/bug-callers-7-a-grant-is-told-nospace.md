# callers-7: a repeated grant was told `database space exceeded`, though it was applied

**Found by** a second reader of the fix for [clients-E1](bug-clients-E1-no-leader-but-revoked.md), and reproduced with etcd's Go client.

**How it showed.** A grant was applied, its answer was lost, and the store became full. The client repeated it in silence, and returned the refusal. The first lease expired unused.

**Cause.** That fix covered only the refusals that pass. Without an id, a repeat has the same bytes as a first attempt.

**Fix.** That client's grant is told that its outcome is unknown, with etcd's words and the code `ResourceExhausted`, on which it is not repeated.

**Cost.** The error of its `Grant` at a full store no longer equals `rpctypes.ErrNoSpace`. That of a put does, and so does that of a grant by package `client`.

**Test.** `TestAGrantThatFilledTheStoreIsNotToldThatItWasNotApplied` in internal/server/proxy failed before, at a node and through a proxy.
