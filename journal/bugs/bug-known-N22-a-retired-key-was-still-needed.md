# known-N22: a retired key could still be needed, or still read data

**Found by** [a second reader of encryption](../825-trying-to-break-encryption-and-guests.md), and one case by an independent test's reading.

| case | cause | fix |
|---|---|---|
| The old key file is put back during the rewrite, and the bucket ends under a key that no file has. | The files were looked at only before it. | The rewrite stops once the leader's file lacks the key. All nodes are asked again before the old key leaves the head. |
| A change is taken back during an outage, and lands when the bucket returns. | The amendment waited for the bucket after the nodes had agreed. | An empty amendment waits, and the nodes are asked again. An outage that begins between the two puts still carries the change. |
| A put that was given up lands after the change. The old key reads that object, and `cairn recover` asks for the key. | A store can land a put at any time. | A recovery does without the key of a chunk that others have replaced. |

No head names such an object, so the leader's sweep deletes it. Until then the old key reads it, as it does any earlier version of an object: no node can stop a put that the store is holding.
To pass over every chunk that cannot be decrypted would let a wrong key cost data in silence. But a chunk's name gives its writer and its indexes. If readable chunks of that writer or a later one have them all, it can add nothing.
A late snapshot or index still needs its key, since nothing else may have what it holds.

**Cost.** One more put of the head for each change of key.

**A branch passed for an orphan.** That was known from reading, and shown by a unit test. After a rollback, a recovery that lacked the first branch's key passed over its chunk in silence.
It now does without the key only of a chunk that was put no earlier than those which take its place. Otherwise it asks for it. [homes-4](bug-homes-4-a-copy-gives-an-orphan-a-new-time.md) has since replaced that rule.

**Tests.** `TestARecoveryAsksForTheKeyOfABranchThatARollbackHasCutOff`, `TestRekeyStopsOnceTheOldKeyFileIsPutBack`, `TestAChangeOfTheKeyThatIsTakenBackInAnOutageNeverLands`. `TestARecoveryDoesWithoutTheKeyOfAnOrphanThatLandedLate` was marked, and `TestARecoveryAsksForTheKeyOfEveryChunkThatNoOtherReplaces` guards the other side.

`TestARecoveryDoesWithoutTheKeyOfASnapshotThatLandedLate` shows the late snapshot, and is marked.

**The late snapshot is fixed since.** It is treated as a late chunk is. If what can be read reaches at least as far as its name, and an up-to-date saved log says that its key was retired, the recovery passes over it.
Without such a log it takes the key or `--accept-loss`. One that lies beyond all else always needs its key. A recovery reads no index, so a late one never needed a key.
The test is no longer marked. It now has a saved log, as the chunk's has, and first checks the refusal without one. Its late objects, which include the indexes, come from the cluster's own history, and no longer from a copy that had committed a second branch.
`TestARecoveryNeedsTheKeyOfASnapshotThatLiesBeyondAllElse` guards the other side.

**The retired key still reads a late put,** until the leader's sweep deletes it. No proof is claimed, since there are designs that close it. None was built.

| design | what it costs |
|---|---|
| Put an empty object first, and then the data on condition of its ETag. A change of key deletes the empty ones, and a late put then fails. | A second trip and a second request for every chunk of an encrypted cluster. Without voters that doubles the time of a write. |
| Encrypt with a data key that only the head has, under the file's key. | The keys are then lost with the head, which a recovery must do without. Any earlier version of the head gives the old data key away. |

A late put holds only what was written before the change, which that key could read until then. It shows nothing that was written later.

**The first design was built since,** as [a patch](bug-known-N22-reserving-each-name.patch), and failed. Each encrypted put first reserves its name with random bytes, and then puts the data on condition of that ETag. A change of key replaces the reservations that it finds.
That stops a put which is only late. But a store may also land a request twice. Once the leader has deleted the unused name, the repeat of the reservation makes the object again, with the same ETag, and the late data then lands on it.
To stop that, every name that was ever reserved would have to stay in the bucket for good. So the patch doubles every put of an encrypted cluster, and still leaks. It also made `TestRekeyWaitsForAnUploadAndBringsBackNothingThatWasDeleted` panic, which was not pursued.

`TestARetiredKeyReadsNoPutThatLandsLate` shows both cases, and is marked. With the patch, "late" passes and "late and repeated" fails.
The leader lists its unused objects again only once its head has dropped something, or at a takeover. So in an idle cluster such a chunk can stay for long.

## Second reading

`TestARecoveryDoesWithoutTheKeyOfASnapshotThatLandedLate` asks for less than it did while it was marked: it now supplies a saved log. Without one, the recovery refuses until it is given the old key or `--accept-loss`.
That loses nothing, is the rule for a late chunk too, and is in the manual. But it is a part of the old test's claim that was given up, and not fixed.
