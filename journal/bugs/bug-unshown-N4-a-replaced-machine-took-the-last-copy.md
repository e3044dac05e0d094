# unshown-N4: A machine that was switched off took the last copy of a value

**Found by** reading (K107), and shown by an independent test. The quota had been raised far beyond the disks, so each voter kept a third of the values. One value rotted in the bucket, and the one machine that had it was switched off and replaced, while all nodes were ready.

**Cause.** The value had two copies, and both were lost before a read had noticed the first. Nothing but a line in the log said that the disks were too small.

**What changed.** A node whose disk does not take all the values reports trouble of the kind `local_copy`. `CairnTrouble` fires, and the status says to run `cairn verify` before a node is replaced. See [1320](../1320-what-readiness-says-of-a-disk.md).

**Still open,** as known issue 65. These were weighed, and none was built.

- To keep two copies on the disks: they have no room, which is the case itself.
- To read the bucket more often than each hour. The test replaces the machine 12 s after the rot, so the nodes would download the store all the time, and still only shorten the window.
- To fail `/readyz` while a disk is too small. The script would pass, since it then replaces nothing. But no rollout could ever give the nodes larger disks.
- To refuse writes that the disks cannot hold. The default quota does just that, and the test overrides it.

**Tests.** `TestADiskThatCannotBeASecondCopyIsTroubleAndStopsNoRollout` for the report. `TestAValueThatNoDiskHasRoomForOutlivesRotInTheBucket` is marked.
