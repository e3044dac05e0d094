# errands-9: `cairn verify` passed a damaged ledger and a lost identity

**Found by** an independent test of the operator's tools.

**How it showed.** The command exited with 0 on a home with junk in `revisions`, or without an object under `identity/`. With real processes, neither lost a write:

- Without the record or its anchor, a stopped cluster did not start and `cairn backup` failed, until `cairn adopt --assume-no-original`.
- With junk in `revisions`, a node served. A restore warned, began a new ledger, and got revisions below those of an earlier restore: only chance kept the two apart.

**Cause.** It checked only what the head names.

**Fix.** It also reads both, with the readers that the nodes use, and names what is damaged. A backup has neither, and is checked as before. So is a copy that `cairn adopt` reads, since that command mends an identity.
A whole copy, a closed original and a cluster that never had an identity pass.

**Cost.** A few reads. A copy that left out `identity/` now fails, though it can be restored or adopted.

**What still passes.** A deleted `revisions` looks like that of a cluster from which nothing was ever restored: a restore changes nothing else in its source.
An anchor that was rewritten in place looks like that of a whole copy, under the same name in another store.

**Test.** `TestVerifyNamesADamagedLedgerAndALostIdentity` in cmd/cairn failed in all of its eight cases before.

**The deleted ledger is open.** `TestVerifyNamesALedgerThatWasDeleted` is marked. No fix was built. To fail without a ledger would fail every sound cluster that was never restored, and a restore may write no other object in its source.
What is left is to give each cluster a ledger at birth, and to say so in the head, which changes the format.

**Fixed since.** Whoever writes a cluster's identity first gives it a ledger that has given out nothing, and the identity says so (`has_ledger`). A leader adds both to a cluster of an earlier release.
So `cairn verify` names a ledger that is missing, and whoever begins it again warns that only chance keeps the blocks apart. Nothing replaces a lost ledger in silence, not even an adoption.
The flag is in the identity and not in the head, because a recovery makes a head from nothing, and the protocol need not know of it.

A ledger that was deleted before the upgrade stays unknown. So does one that is deleted together with the identity, once that has been written again; until then the command names the identity.

The test is no longer marked. `TestALeaderCompletesTheIdentityOfAnEarlierRelease` is new. `TestNodesThatRaceToGiveAClusterItsIdentityAgreeThoughPutsAreRepeated` counted all objects, and now counts those under identity/.

**A test that this changed.** `TestARebuildCanBeInterruptedAtEachOfItsRequests` demands that a recovery changes no object but the head. A recovery has always written the ledger, but the test's bucket used to have none beforehand, so it was not compared.
With a ledger from the start, the test failed on every run. It now demands that the ledger is still sound, has grown, and ends beyond the recovered cluster's revision. Every other object is compared as before.

## Second reading

**The changed test is as strict as before, and checks one thing more.** The loop compares only objects that were there beforehand, and the ledger used not to be, so it never covered the ledger.
Every object that it did cover is still compared byte for byte, and the workload, the interruptions and the checks of the keys are unchanged. The new check fails if the ledger is missing, cannot be decoded, has not grown, or ends at or below the recovered revision.
It passed in the reader's one run.
