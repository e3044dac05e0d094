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

**Tests.** All seven cases of `TestAWriteIsAppliedOnceThoughItsRepeatIsTakenForAnotherUser` in internal/server/etcdapi failed before.
`TestAStrangerWhoUsesAnIDStopsNoFirstCopyAndNoRepeatThatNamesItsSender` has what a stranger still cannot do. The simulation has no users, and so no story of this.

**Its cost.** The peer transport is at version 7, for two flags and a refusal. With users, a write under an id that names nobody takes a second look-up. An id that names nobody is
[less protected](../../docs/operate/security.md) from one who knows it. If the client guesses its user wrongly, and the answer that says so is lost, the write ends as unknown, where it used to be sent again.

**What that left.** The caller's own id names nobody, and its first copy lands after another user's repeat. We argued that the leader cannot tell that from a stranger who has read a stored id and
used it first, and who must not be able to stop the write. Nor can the id be taken for private, since its caller may have shown it. Naming the sender in the id avoids the case.
`TestALateFirstCopyUnderAStoredIDThatNamesNobodyIsNotAppliedAfterAnotherUsersRepeat` shows it.

**Run again** by the tester who found it, on real nodes. In 3 runs of each of the three cases the key had one version. The last of the costs showed too, with a client that had both a certificate and a password.

**Attacked** by another tester, with 46,189 puts while nodes failed, replies were lost, and certificates and lending proxies changed among three users. None was applied twice, no refusal or resolution was false,
and no put failed for a client whose user stayed the same. But the fix lets [a stranger stop a first write](bug-F51-a-stranger-stops-a-stored-id.md) under a stored id that names nobody.

## The second fix, which is also F51's

That argument looked only at the id. A copy is also *the same request*, and a stranger's write is not. So with users, the receipt of an id that names nobody now has a digest of its command.
Under such an id the leader refuses any copy, first or repeat, if another user has a receipt with the same digest that is no denial. Whoever can leave that receipt has made the very write, with the right to.
A receipt for anything else stops nothing. Private ids are as they were.

Package `client` also no longer asks as the owner of a given id that names nobody. So if its repeat is denied, as another user, it reports an unknown outcome: the first copy may still land.

**Turned down.**

- To refuse such ids while there are users. Neither case could arise, but the guide for other languages and the recorder of the promises send them, and promise 67 covers them.
- To let the first write bind the id to its user, with `NewID` asking a node for the name. A stranger could then stop any id that is made by hand.
- To count a denied copy. Anybody who knew the id and could guess the request could stop it. So outside package `client` a refusal speaks only of its own user's copies, as promise 67 has it.

**Tests.** The marked tests of F22 and F51 pass unchanged. `TestUnderAnIDThatNamesNobodyOnlyTheSameRequestIsACopy` and one more case of `TestAWriteIsAppliedOnceThough...` failed before.
`TestAnotherUsersCopyIsKnownThough...` in internal/kv/store has a grant's margin, a password's salt, and a snapshot.

**Its cost.** The bucket and the store's meta have version 7, and the peer transport 8. A receipt takes 56 bytes of memory in place of 48, which is 8 MB for a million. With users, a write under an id that names nobody,
as a proxy's do, costs its node a SHA-256 of the request, and about 10 bytes of log. With users, package `client` reports most refusals under a given id that names nobody as unknown outcomes, with the refusal as the cause.

**Run again** on three real nodes, with two users and ids made by hand. F22 and F51 each showed at all three before, and at none now.

**Attacked** after the second fix, with 67,737 puts and transactions on three real nodes that were killed, wiped and paused. Their copies came as different users, by hand, through a proxy and from package `client`,
and 2,992 first copies came after every node had restored from the bucket. None was applied twice, and no revision, refusal or resolution was false. Grants, locks and changes to users were not tried.
A second reader found the changed tests as strict as before.
