# touch-3: In an outage, slow or failed disks stop reads and renewals

Fixed for slow disks. **Open** for disks that fail or hang.

**Found by** an independent test of [the disk lease](bug-audit-3-voters-without-their-volumes.md), with real processes. That fix caused it.

**How it showed.** The bucket was out, and each sync on both followers took 1.3 s. Writes committed, but no read or renewal was answered. etcd's client gave up its key leases after a TTL.

**Cause.** The disk lease runs 1.2 s from the start of a touch, and a voter vouched only while it ran. So a slower touch granted nothing.

**Fix.** A touch vouches for every read or probe that arrived before its lease ended, however late the touch ends. The leader compares the read's arrival with that end.
A follower notes its newest probe as a touch begins, and answers that one when the touch ends. No message has changed.

**Turned down, and tried.**

- A longer lease only moves the limit, and delays every takeover after a power cut.
- A lease from the end of the touch is unsafe: the volume may be taken between the write and its answer. The model shows it.
- At first a follower noted its probe only as a touch ended. The reads that this very touch had let through the queue just missed it, and waited for two more. It now notes those of the next 400 ms too.

**Cost.** Without the bucket, a read on such disks takes up to three syncs: 2.4 s at 1.3 s each, where it took 20 ms before the disk lease.
The key leases' clock stands still while renewals wait, so an abandoned lease expires later.

**Tests.** `TestSlowDisksOnlyDelayReadsInAnOutage` and `TestASlowTouchVouchesForNoLaterRead` in test/sim, with two planted mistakes, and test/model/disklease.

## What is still open

If the disks of too many voters for a quorum fail or hang during an outage, reads and renewals stop until those disks or the bucket are back. A sync of over 6 s counts as a hang.
The nodes say that they do not serve. No key lease expires meanwhile, but a client may give its own up. That breaks the promises that reads go on in an outage, that a node with a failed disk goes on serving, and that a renewal needs no disk.
`TestReadsOutlastFailedDisksInAnOutage` in test/sim shows it.

These two runs look alike to the leader A and its follower B. In both, they reach neither C nor the bucket, and their disks answer every write with an error.

1. The bucket is out, C is down, and the two disks have failed. A must answer a read.
2. A and B are cut off, and their volumes were given to new processes. These have taken over with C, and confirmed a write. A must not answer.

So while a takeover counts a new process on a voter's disk, one of the two goes wrong, and a wait does less harm than a stale answer. Without that rule, no cluster would come back from a power cut by itself.

This does not cover the run of the test, in which every voter still answers and the leader has its disk. The followers' two volumes could take over without it, though, so that run too has a twin:
all three old processes are cut off from the bucket, and new ones on those volumes have confirmed a write.
