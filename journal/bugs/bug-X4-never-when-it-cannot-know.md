Replaced in part by [426](../426-never-for-a-plain-id.md).

# X4, O10, X16, S14, S11: "never" when it cannot know, and whose an id is

**How it showed.** `Resolve` said "never" of a write from before an import, and a repeat was applied again (X4, O10). It said the same to root of another
user's write (X16). Two users whose names shared 32 bits of a hash shared their ids, so one's put was answered and not applied (S14). Ids that were chosen
to collide in the table of requests failed a quarter of a bystander's puts (S11).

**Cause.** A missing receipt was taken for proof, though an import drops all receipts and a lookup sees only its caller's. The two hashes were too weak.

**Fix.**

- A seeded state raises the floor of the ids to its revision, as a jump does.
- Before `Resolve` says "never", it looks for anybody's applied write under that id, and refuses with `PermissionDenied` if there is one.
  With users, an id below the floor is too old to know, since such a write may have been forgotten.
- Root's "never" calls off every user's copy, so it is final also when an operator asks while one is on its way.
- An owner is 64 bits of a SHA-256, and the table's hash has a seed for each process.

**Turned down.** Letting any user's `Resolve` call off everybody's copies: whoever saw an id could then stop its write. So the "never" of a user
who is neither the sender nor root speaks, for a write that has not landed yet, only of their own requests. But see below.

**Tests.** In `internal/kv/store`: `TestASeedDisownsOlderRequests`, `TestUsersWhoseNamesHashAlikeDoNotShareRequestIDs` and `TestIDsChosenToCollideLeaveNoLongRowOfSlots`.
In `internal/server/etcdapi`: `TestWhatRootIsToldWasNeverAppliedNeverIs`, and `TestARequestIDIsItsSendersAlone`, which had required the false "never". Each failed before.
The original reproductions pass. That of S14 had expected "never" for the other user, and was run with the refusal in its place.

**Cost.** The store's meta and the peer transport have version 5, and a verdict a new refusal. A receipt takes 8 bytes more in memory, and 5 more
when stored with an owner. Someone who knows another's id can tell from the refusal that it was applied, but not where.

**Attacked.** Two things broke, and each has a test in `internal/server/etcdapi` that failed before.

- Root's "never" called off nothing if any other user had asked about the id first (`TestRootsNeverHoldsThoughAStrangerHasAskedFirst`). Now it always does, and a user's own receipt is preferred to root's.
- A stranger's "never" of a write on its way (`TestAStrangerIsNotToldNeverOfAWriteThatMayYetBeApplied`). An id may now name its sender, and then "never" is said only if a receipt makes it true of that user.

**E5: an id that names nobody.** A node cannot tell a user who asks about their own lost request from one who asks about another's, and it said "never" to both. Now it
says so only if that holds for every user, or if the caller has a request on record under that id which was not denied (a `Resolve` can be denied too). Anyone else is refused, and told to add their name if they sent it.
Package `client` now also takes the name from a token or a certificate, since a wrong one seemed only to bring the same refusal (it did not: see [F10](bug-F10-an-id-that-names-the-wrong-user.md)). Where it or the proxy asks about a copy that it has just sent, it
ends the id in a bare `@`, which means the caller. `TestAStrangerIsNotToldNeverOfAWriteWhoseIDNamesNoSender` failed before, and `TestASenderIsToldNeverOfItsOwnWrite` covers the senders.
Two tests had required a stranger's "never" on their way, and now require the refusal. Senders in other tests, and the recorder of `test/promises`, now say that the id is theirs.

**Its cost.** With users, a sender other than root must add their name to an id from `client.DialOptions`, or made by hand, to be told "never".

**E5, attacked** with real processes at 710dbe3. In 963 races of a put with a `Resolve` by its sender, a stranger or root, at nodes and a proxy while leaders were paused, no "never" was false.
Two faults were found in how package `client` learns its name. `client.New` panicked if `GetClientCertificate` used the context of its argument. And a wrong name can do more than bring a refusal:
an id made under bob's token, on a client with alice's certificate, named alice. She was told "never", and then his put was applied.
