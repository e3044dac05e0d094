# F51. A stranger can stop the first write under a stored id that names nobody (open)

**Found** by a tester of [F22](bug-F22-a-repeat-as-another-user.md)'s fix, which caused it. Behind a proxy that lends its identity, `NewID` names nobody. A user who could write only a key of her own put that under the id.
The owner's first write under `WithID` was then not applied, 3 times of 3, and ended as unknown. `Resolve` refused the owner, even with the name added. Another try, without a deadline, did not return for minutes.
The write was applied if the id named its sender, or if the stranger only resolved it. Nothing was lost, and no answer was false.

**The cause.** The leader lets another user's write stop only a repeat. But package `client` cannot know that a stored id is unused, and so sends every copy under `WithID` as a repeat.

**Still open.** It was found too late for a fix, and none was tried. The leader cannot tell this from F22, where the other user's write is a copy. That fix stays, since a write that is applied twice is worse.
`TestAStrangerDoesNotStopTheFirstWriteUnderAStoredIDThatNamesNobody` in internal/etcdapi shows it.
