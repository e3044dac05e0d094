Closed by [680](../680-a-snapshot-outlasts-its-leader.md).

# K6: Frequent takeovers starved snapshots and deletion

**How it showed.** With a handover every few seconds no snapshot was finished, and the parts of each attempt stayed in the bucket. Nothing was deleted unless a leader lasted for `--delete-grace`.

**Cause.** Each epoch has a new keeper, whose snapshot and grace period began from nothing. And a snapshot is paced, over two minutes or more if it is large.

**Fix.** A process remembers when it first found each object unnamed. When it leads again, it deletes at once what is still garbage by its new listing and has had its grace.
A keeper whose listing shows two abandoned snapshots writes the next almost without pauses, unless the flush is behind.
A first attempt deleted only in the step after the listing, and failed the reproduction: the hurried snapshot took the rest of the epoch.

**Over several epochs.** No snapshot was taken while no leader lasted for even a hurried one. Going on with an earlier epoch's parts would let a head name objects whose deletion may already be on its way.
So the head now names the hurried snapshot as its [draft](../../docs/reference/formats/bucket.md#what-is-kept), from the epoch in which it is begun. Every keeper spares a draft, and one that has left the head never returns, so no part of it can have been condemned.
Its process keeps the state between its epochs, and goes on whenever it leads again. There is one draft at most, and one that is left for 18 epochs is replaced, so the parts of a leader that keeps crashing are still deleted.
At first only a listing could call for a draft. With real processes and a handover every 3 s, no epoch lasted for the listing and a step after it. So a process also counts its own snapshots
that were cut short: `TestASnapshotIsTakenThoughNoEpochLastsForAListing`. The same run, which had no snapshot in 45 epochs, then had one from epoch 7 to 31, which `cairn verify` found sound.

**Still open.** A draft dies with its process, and deletion too needs one process to lead twice, a grace period apart. So leaders that each crash before they have led for one upload take no snapshot.
For another process to go on, it would need the draft's state beside its own, which takes a restore in each short epoch and memory that no budget has. And two processes would put the same part's name,
with other bytes if their memory and so their parts differ, where either put may land last. That risks a damaged snapshot, or a node's death, to cure a slow restore, and was not built.

**Tests.** `TestGarbageIsDeletedThoughNoEpochLastsForTheGracePeriod` and `TestASnapshotThatTakeoversKeepCuttingShortIsHurried` in `internal/storage/archive`. The original reproduction passes.
`TestASnapshotIsTakenThoughNoEpochLastsForItsUpload` failed before there were drafts. Three more beside it have the lease go round while the others delete, a draft replaced, and one let go of.
`TestASnapshotIsTakenThoughNoProcessLastsForItsUpload` shows what is open, and is expected to fail.

**Cost.** A hurried snapshot takes more of the leader's link and of one core, and folding waits for up to 5 s behind it.
Drafts give the bucket version 10, and cost a put of the head every nine epochs. A follower with a draft keeps what it kept as the leader, in memory and on its disk, until some snapshot is finished or the draft is replaced.

**Attacked.** By reading, a keeper deletes only what its own listing shows to be garbage: the remembered times only shorten the wait, to a grace period since the object was first seen unnamed. Both tests fail without the fix.

**Drafts attacked.** Nothing was lost or wrong. In four checked runs of about 250 epochs in all, with slow uploads, rotten caches, little or no grace and deletes that landed up to 20 s late, 11 drafts were finished in a later epoch, and `cairn verify` always passed.
A follower that lost its cache finished its draft from the bucket. A draft that had lost a part was finished, and replaced within 25 s. After a recovery and after a rebuild the draft was given up, and a new node had every key. The test lost only its mark.
