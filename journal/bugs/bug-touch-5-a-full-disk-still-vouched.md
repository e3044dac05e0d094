# touch-5: A voter whose full volume had been taken away could still vouch for reads

**Found by** a reading of [the disk lease](bug-audit-3-voters-without-their-volumes.md).

**How it showed.** A touch that failed for want of space counted as one that had reached the disk. But the kernel gives that answer from its own counts.
So a voter with a full volume could keep its disk lease once the volume was taken by force, which is audit-3's stale read again. That read was not shown on a running cluster.
These are eight touches each, on a full loop device whose writes were counted.

| | ext4 | XFS | btrfs |
|---|---|---|---|
| A write over a stamp | succeeded | succeeded | refused, once with no write to the device |
| A write to an empty file | refused, with no write to the device | the same | refused, once with no write to the device |
| Emptying either file, and a sync | succeeded, each with a write | the same | the same |

On ext4 and XFS it thus takes a disk that was full before its first touch, as after an upgrade.

**Cause.** `Touch` took ENOSPC and EDQUOT for success, so that disks which an outage has filled would not stop reads. It also left an earlier process's stamp in place, by which a process on that one's machine would not have waited.

**Fix.** After such a refusal the node empties the lock's file, and syncs that. Only if both succeed does it have the lease.

**Turned down.** To grant no lease on a full disk would stop reads in an outage. To reserve the block beforehand does not help where every write is a copy.

**Cost.** A process that follows one which could write no stamp waits 1.35 s before it counts in a takeover. A file system that is too full even to empty a file counts as [a failed disk](bug-touch-3-disks-that-stop-reads-in-an-outage.md). ZFS and NFS were not tried.

**Tests.** `TestWantOfSpaceDoesNotShowThatTheDiskIsThere` and `TestAFullDiskIsTouchedWhileItTakesASync` in internal/storage/wal. `TestVotersThatHaveLostTheirVolumesVouchForNoRead` in test/sim shows what follows from a touch that fails.
