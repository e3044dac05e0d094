# F56: A new cluster makes voters of nodes whose disks are full (open)

**Found by** the second reader of [M10](bug-M10-a-full-disk-and-an-emptied-one.md), with real processes.

**How it shows.** Three new nodes started together, two of them on full disks. The third won, and made all three voters. All were killed at once, and started again with room on their disks.
They waited for `cairn recover`, saying that too many disks were lost, in four runs of four. None was, so that breaks promise 36. No write was lost.

With one full disk the cluster went on, in two runs, and so it did in one where the kill came 12 s later. In eight restarts of an older cluster, no node with a full disk was made a voter.

**Cause.** `fit` asks only that the first entry which a node has not synced be younger than `Silence`. In a cluster's first half second that is true of a node that has synced nothing.
Its disk has not recorded its incarnation, so after a restart it does not count towards closing the epoch.

**Why it is open.** It was found too late. A trial build that denies a node a vote until it has synced something passes the test. Nothing else was run on it.

**Test.** `TestANewClusterSurvivesACrashThoughTwoOfItsDisksWereFull` in test/sim, marked.
