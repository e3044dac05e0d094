# 411: No node leaves cleanly with the last copy

**The problem.** The keys are in the bucket and in memory. However often the leader looks, damage can come just before a stop. [V2](bugs/bug-V2-ready-without-its-values.md)
showed that no rule for readiness can close that: a node that lacks a value cannot know that it has just rotted. The node that *has* the value can find out, as it leaves.

| option | |
|---|---|
| every stop verifies the bucket | minutes at 40 GB, for each node of a rolling restart |
| every stop writes the keys to the disk, and a start can use them | a second way to restore, with its own rules for stale and foreign disks. No help when the machine is replaced |
| every stop lists the bucket | blind to rot |
| ask whether a peer stays with everything, and check the bucket only if none does | **chosen** |

A node marks itself as stopping before it asks, and looks at its own mark last before it answers. So of nodes that stop together, the last to set its mark finds nobody who stays, and checks the bucket.
It has not yet told the protocol that it leaves, so it can still lead and repair. The protocol is unchanged.

The peer walks its keys to answer. Flags for "the cache is whole" would be quicker, but each had a window in which it was wrong.

**What is not certain.** When no node stays, the read ends after 3 s, keys first, and the stop counts as clean if the listing was whole. Otherwise every full stop of a large cluster would fail.
When nodes stay that lack values, the same shortfall is an error, since that is when a machine gets replaced. A peer's word is about its cache's index: rot on its disk *and* in the bucket is two faults.

**Exiting with an error saves nothing by itself,** since the disk has no keys. So the node also writes one of etcd's snapshot files, which `cairn import` already reads. It cannot if some value is lost everywhere.
The first version skipped this on a halted node, which then took the only copy of an emptied prefix with it.

**Stops, timed once each** on a loaded machine, with the emulator's usual latency:

| | one node at a time | all three | all three, after every chunk, index and snapshot was deleted |
|---|---|---|---|
| v0.2.0, 3 MB | 0.6, 1.6, 0.8 s | 2.5 s | not run |
| now, 3 MB | 0.9, 1.0, 1.7 s | 3.1 s | 5.3 s, all clean |
| now, 300 MB | 0.9, 1.9, 0.7 s | 4.4 s | 11.9 s, all clean. Empty disks then served the value that was checked |

## Tests

The first five tests of test/faults/lastcopy_test.go were run on the code from before, and each failed.

`TestANodeWithAFullCacheLacksAValueSoonAfterItHasRottedInTheBucket` was V2's expected failure. It demanded that a node reread within a minute, which `TestANodeReadsTheValuesThatItHasNoRoomForOnlyOnce` forbids.
`TestTheOnlyNodeWithAValueRepairsItsRotBeforeItIsReplaced` now checks the loss that it stood for, with no minute's grace, and `TestRotIsFoundByTheSlowReadAndAtAStop` that rot is noticed.

`TestNoNodeIsReadyWhileTheBucketLacksWhatNoSnapshotCanReplace` failed as first written. It put one key again, but one rotten byte loses its whole block, and so three.
