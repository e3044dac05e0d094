# F22. A write was applied twice if its repeat was taken for another user

**Found** by a tester of the fixes to the clients. A put was applied, its reply was lost, and its repeat arrived as another user: a certificate had been renewed under another name,
or the client had moved between proxies that lend different names. The put returned no error, and the key had two versions.

**The cause.** Ids are remembered for each user. A node did refuse a repeat whose id named the first user, but package `failover` then dropped the name and sent it again. Other ids named nobody.

**The fixes.**
- An id that is in doubt keeps its name, also when it is resolved or called off.
- An id that package `failover` makes, and that names nobody, goes with a bare `@`, which says that nobody else has seen it. The leader refuses a copy under it if any user has a receipt for it.
  That stops a late first copy too, also after a `Resolve` as the other user, and for `Lock` and `Campaign`.
- Under any other id that names nobody, the leader refuses a repeat if another user's request was applied.

Those refusals are not logged, and speak of one copy. The caller is told that the outcome is unknown.

**Tests.** All seven cases of `TestAWriteIsAppliedOnceThoughItsRepeatIsTakenForAnotherUser` in internal/etcdapi failed before.
`TestAStrangerWhoUsesAnIDStopsNoFirstCopyAndNoRepeatThatNamesItsSender` has what a stranger still cannot do. The simulation has no users, and so no story of this.

**Its cost.** The peer transport is at version 7, for two flags and a refusal. With users, a write under an id that names nobody takes a second look-up. An id that names nobody is
[less protected](../docs/security.md) from one who knows it. If the client guesses its user wrongly, and the answer that says so is lost, the write ends as unknown, where it used to be sent again.

**Still open.** The caller's own id names nobody, and its first copy lands after another user's repeat. The leader cannot tell that from a stranger who has read a stored id and
used it first, and who must not be able to stop the write. Nor can the id be taken for private, since its caller may have shown it. Naming the sender in the id avoids the case.
`TestALateFirstCopyUnderAStoredIDThatNamesNobodyIsNotAppliedAfterAnotherUsersRepeat` shows it.

**Run again** by the tester who found it, on real nodes. In 3 runs of each of the three cases the key had one version. The last of the costs showed too, with a client that had both a certificate and a password.

**Attacked** by another tester, with 46,189 puts while nodes failed, replies were lost, and certificates and lending proxies changed among three users. None was applied twice, no refusal or resolution was false,
and no put failed for a client whose user stayed the same. But the fix lets [a stranger stop a first write](bug-F51-a-stranger-stops-a-stored-id.md) under a stored id that names nobody.
