# F56: A new cluster makes voters of nodes whose disks are full

**Found by** the second reader of [M10](bug-M10-a-full-disk-and-an-emptied-one.md), with real processes.

**How it shows.** Three new nodes started together, two of them on full disks. The third won, and made all three voters. All were killed at once, and started again with room on their disks.
They waited for `cairn recover`, saying that too many disks were lost, in four runs of four. None was, so that breaks promise 36. No write was lost.

With one full disk the cluster went on, in two runs, and so it did in one where the kill came 12 s later. In eight restarts of an older cluster, no node with a full disk was made a voter.

**Cause.** `fit` asks only that the first entry which a node has not synced be younger than `Silence`. In a cluster's first half second that is true of a node that has synced nothing.
Its disk has not recorded its incarnation, so after a restart it does not count towards closing the epoch.

**Fix.** A node is made a voter only once it has acknowledged something as synced. A process whose disk had no room to record it calls nothing synced until it has replaced its log, which records it.
The leader already held itself to that. No message changed.

**Tests.** `TestANewClusterSurvivesACrashThoughTwoOfItsDisksWereFull` in test/sim failed before, and has a planted mistake. Every run of the simulation now fails if a head names a voter whose disk has not recorded it.
The case with real processes on full disks was run again, four times: the head named no voters at the kill, and all three voted after the restart.

**Cost.** In a new cluster the first voters wait for one sync. With most disks full it has no voters, so after a crash it waits out the leader lease.

**Attacked** at dad9ca1, with real processes. Ten new clusters with two full disks were killed within 2 s of their first write. None had voters then, and each came back with that write.
That proves little: at 785a99f all eleven such runs came back too, though four had made a voter of a node with a full disk. A second reader found the simulation stricter than before, since it no longer excuses such a voter as a lost disk.
