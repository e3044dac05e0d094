# withdrawal-4: a late Campaign moved a key back from the lease that was proclaimed

**Found by** reading the fix for [clients-E5](bug-clients-E5-a-late-campaign-through-a-proxy.md), on a suspicion that a late `Campaign` could still undo a `Proclaim`.

**How it showed.** A winner proclaimed the same value with another lease. A delayed `Campaign`, under an id or over HTTP/1, then put the key under the old lease again. It would have ended with that, unknown to its holder.

**Cause.** Such a call may put a key that has changed if it would change nothing, and that test looked only at the value. `Proclaim` had since learnt to move a key.

**Fix.** It looks at the lease too. The other paths of `join` were read for the same mistake. They go by the key's revision.

**Test.** `TestALateCampaignDoesNotMoveAKeyBackFromTheLeaseThatWasProclaimed` in internal/server/etcdapi failed before, on both routes.

**Cost.** None is known.
