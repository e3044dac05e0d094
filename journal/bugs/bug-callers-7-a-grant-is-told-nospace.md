# callers-7: a repeated grant is told `database space exceeded`, though it was applied (open)

**Found by** a second reader of the fix for [clients-E1](bug-clients-E1-no-leader-but-revoked.md), and reproduced with etcd's Go client.

**How it showed.** A grant was applied, its answer was lost, and the store became full. The client repeated it in silence, and returned the refusal. The first lease expired unused.

**Cause.** That fix covered only the refusals that pass. Without an id, a repeat has the same bytes as a first attempt.

**Tried, and undone.** That client's grant was told that its outcome is unknown. Every first attempt at a full store then got an error that did not equal `rpctypes.ErrNoSpace`, which broke promises 17 and 72:
`TestTheQuotaWarnsRaisesEtcdsAlarmAndClearsItByItself` failed. That is worse than a lease with no keys that expires unused.

**Why nothing else is left.** In one run a first attempt meets a full store, and must get etcd's error. In the other a repeat does, and must not. The node sees the same request and the same store.

**Test.** `TestAGrantThatFilledTheStoreIsNotToldThatItWasNotApplied` in internal/server/proxy is marked.
