# F51. A stranger could stop the first write under a stored id that names nobody

**Found** by a tester of [F22](bug-F22-a-repeat-as-another-user.md)'s fix, which caused it. Behind a proxy that lends its identity, `NewID` names nobody. A user who could write only a key of her own put that under the id.
The owner's first write under `WithID` was then not applied, 3 times of 3, and ended as unknown. `Resolve` refused the owner, even with the name added. Another try, without a deadline, did not return for minutes.
The write was applied if the id named its sender, or if the stranger only resolved it. Nothing was lost, and no answer was false.

**The cause.** The leader let another user's write stop only a repeat. But package `client` cannot know that a stored id is unused, and so sends every copy under `WithID` as a repeat.

**The fix.** Another user's receipt now counts only if it is for the same request: see [F22's second fix](bug-F22-a-repeat-as-another-user.md#the-second-fix-which-is-also-f51s), which also has the cost.
A stranger who makes that very request, and has the right to, has made a copy of it. Any user may grant a key lease, so there it is enough to know the TTL.
`TestAStrangerDoesNotStopTheFirstWriteUnderAStoredIDThatNamesNobody` in internal/server/etcdapi failed before.

**Attacked** on real nodes under faults. For 4,884 stored ids, a stranger without the right to the key first sent the same request, or a write of her own, or resolved the id. The owner's write was applied once each time.

**Still open** for a stranger who makes the very same request, as any user can for a grant.
`TestAStrangerDoesNotStopAGrantUnderAStoredIDThatNamesNobody` in internal/server/etcdapi is marked.
