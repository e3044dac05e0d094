Closed by [410](../410-looking-for-damage.md) and [682](../682-chores-at-ten-times.md).

# F78: One object that could not be deleted stopped all deleting

**Found by** a tester of [F43](bug-F43-one-unreadable-leftover.md)'s fix, with real processes.

**How it showed.** The bucket refused to delete one old chunk, as under a legal hold. It then grew from 107 to 749 objects in three minutes, while the head named under 200. That breaks promise 41. No data was at risk.
And if the read of a leftover chunk hung, nothing was folded or snapshotted for two minutes after each listing, and the head grew to 107 KB.

**Cause.** The keeper deleted in order, began again at the one that had failed, and listed only once all were gone. The read had eight attempts of 15 s each.

**Fix.** An object whose deletion fails is passed over until the next listing. A leftover is read once for each listing.

**Tests.** `TestAnObjectThatCannotBeDeletedHoldsUpNoOtherAndGoesOnceItCan` and `TestALeftoverChunkThatCannotBeReadIsTriedOnceInAStep` in internal/storage/archive. Both failed before.

**Cost.** After an outage, a few objects stay for one more grace. Each object that cannot be deleted costs the keeper a step of some seconds for each listing, and a read that hangs costs it 15 s.

**Attacked** at e13a727, with real processes. With one delete refused, the bucket stayed under 150 objects. With a leftover's read hanging, indexes and snapshots went on. But a delete that hangs still has all its attempts:
nothing was folded, snapshotted or deleted for the 100 s that were watched, and the head grew past 110 KB, in two runs of two.

**A second fix.** A tester, with real processes, had one delete hang, and the head grew to 138 KB. The keeper now folds while it deletes, as it does while it lists: `TestFoldingGoesOnWhileADeleteHangs`.
Snapshots and other deletes still wait for such a one, for two minutes after each listing.

**Attacked** again at 227ea6e, with real processes. While one delete hung for 80 s the head stayed under 7 KB, and snapshots and other deletes waited, as told above.
A run of 150 s with a slow bucket, a grace of one second and random faults lost nothing and gave no wrong answer.

**Still open** for snapshots and other deletes, which wait for a delete that hangs.
`TestSnapshotsGoOnWhileADeleteHangs` in internal/storage/archive is marked.
