# audit-2: an idle cluster forgets a request id (open)

**Found by** an independent check of the promises, with real processes. 13136ef0 does the same.

**How it shows.** After one put under an id, no key changed for 12 minutes. `Resolve` and a repeat then said "too old to know". No answer is false, but the guide says that nothing is forgotten while no key changes.

**Cause.** `dueFloor` raises the floor past an aged write's own revision. Only the receipts of requests since the last change are kept for good.

**Weighed.** Receipts could age only until the last change of a key. But a flood's receipts would then outstay the write that follows them, and keep their budget used up.
`TestAFloodWithoutUsersIsBoundedAndThenForgotten` forbids that, and `TestAForgottenRequestIsTooOldAndNeverAppliedAgain` demands that an idle store keep none. Left to try: that rule, with an exception for a budget that waits. Nothing was built.

**Test.** `TestNoRequestIsForgottenWhileNoKeyChanges` in internal/kv/store is marked.
