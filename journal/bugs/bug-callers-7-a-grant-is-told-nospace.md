# callers-7: a repeated grant is told `database space exceeded`, though it was applied (open)

**Found by** a second reader of the fix for [clients-E1](bug-clients-E1-no-leader-but-revoked.md), and reproduced with etcd's Go client.

**How it showed.** A grant was applied, its answer was lost, and the store became full. The client repeated it in silence, and returned the refusal. The first lease expired unused.

**Cause.** That fix covered only the refusals that pass. Without an id, a repeat has the same bytes as a first attempt.

**Tried, and undone.** That client's grant was told that its outcome is unknown. Every first attempt at a full store then got an error that did not equal `rpctypes.ErrNoSpace`, which broke promises 17 and 72:
`TestTheQuotaWarnsRaisesEtcdsAlarmAndClearsItByItself` failed. That is worse than a lease with no keys that expires unused.

**Why nothing else is left.** In one run a first attempt meets a full store, and must get etcd's error. In the other a repeat does, and must not. The node sees the same request and the same store.

**Test.** `TestAGrantThatFilledTheStoreIsNotToldThatItWasNotApplied` in internal/server/proxy is marked.

## It happens with etcd too

The client repeats a call that is not idempotent, and reports only the last attempt. `TestTheGoClientIsToldNoSpaceOfAGrantThatEtcdApplied` in test/compat/clients shows that with etcd 3.7.4.

## Why no program can notice

Two programs with the same user each grant a lease for 60 s, and the store fills between the two. Or one program does, its answer is lost behind a balancer, the store fills, and its client repeats the grant.
The client marks no repeat, and may send it on any connection, so the nodes get the same requests in both runs. Promises 17 and 72 demand `database space exceeded` for the second request of the first run.
To doubt only a grant that follows an unused lease of the same TTL changes nothing, since the first run has such a lease too.

## Second reading

**It stands,** and the test against etcd 3.7.4 passes. It raises etcd's alarm by hand, which refuses a grant just as a full store does. The one idea against it was to answer the repeat with the unused lease.
In the first run two programs would then share a lease, and either could end the other's keys.
