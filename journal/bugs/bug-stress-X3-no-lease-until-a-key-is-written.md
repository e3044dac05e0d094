# stress-X3: after a million grants and revocations, nobody gets a lease until a key is written

**Found by** an independent test under stress, on v0.5.0. It is open, as known issue 100.

**How it shows.** One client granted and revoked 500,000 leases while no key changed. Every later grant then failed with `request timed out`, until some key was put.

**Cause.** Receipts are forgotten below a revision, so those of the present one can only pile up. `dedupBudgets.hasRoom` bounds them, and only a new revision resets that.

**What was tried.** Three cures were weighed, and none was built. To forget by age would let a late copy be applied twice, since its id names the same revision as a new one. To grant without a receipt has the same fault. A revision without a change would end it, but every reader of the history, and every node of v0.5.0, takes a revision to have an event. So it needs ids that carry the cluster's clock, or a new format.

**Test.** `TestLeasesAreGrantedAgainAfterAFloodOfGrantsThoughNoKeyChanges` in internal/kv/store is marked.
