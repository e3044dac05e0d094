# audit-2: an idle cluster forgets a request id

**Found by** an independent check of the promises, with real processes. 13136ef0 does the same.

**How it shows.** After one put under an id, no key changed for 12 minutes. `Resolve` and a repeat then said "too old to know". No answer is false, but the guide says that nothing is forgotten while no key changes.

**Cause.** `dueFloor` raises the floor past an aged write's own revision. Only the receipts of requests since the last change are kept for good.

**Weighed.** Receipts could age only until the last change of a key. But a flood's receipts would then outstay the write that follows them, and keep their budget used up.
`TestAFloodWithoutUsersIsBoundedAndThenForgotten` forbids that, and `TestAForgottenRequestIsTooOldAndNeverAppliedAgain` demands that an idle store keep none.

**Tried, and taken back.** That rule, with an exception while a user's budget may be used up, took 15 lines of `dueFloor` and the budgets.
But `TestALockThatHasWaitedForLongerThanItsIDIsRememberedKeepsItsPlace` failed, since it too needs an idle store to forget.

That led to a worse case, known from reading the code. A repeat's response is built from the history, which an idle cluster drops after `--retention` and `--restore-period`. Ids would now outlive it.
A `Lock` or `Campaign` with an id that had waited for hours would then be told `applied at revision N` when repeated. Today it is told "too old" inside the node, and goes on waiting.

**Left to try.** The same rule, with `acquireOnce` going on with its place when the put's response is gone, and without waiting for the bucket in an outage.

**Test.** `TestNoRequestIsForgottenWhileNoKeyChanges` in internal/kv/store is marked.

## The ending

Fixed by [935](../935-what-a-repeat-may-see.md). The test is unmarked, and a repeated lock no longer needs its put's response.
