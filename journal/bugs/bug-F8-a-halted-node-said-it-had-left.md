# F8: A halted node said that it had left, though its disk was needed

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** Another cluster's head was copied over this one's. The nodes halted, and saved no log there, as they should. On SIGTERM each logged "left the cluster" and exited with status 0.
With their disks thrown away, two confirmed writes were lost.

**Cause.** A halted node had left once it had no log to save, and that was also so when it may not save one.

**Fix.** Such a node still stops at once, but with status 1, and says that its disk may be needed.

**Test.** `TestAHaltedNodeThatMayNotSaveItsLogDoesNotSayThatItHasLeft` in test/recovery, which failed before.

**Cost.** None.

**Attacked** at a30f388, with real processes. All nodes exit with status 1, also if they are stopped before they have noticed, or saved a log while the head was missing. With the right head back, nothing was lost.
A node whose prefix was emptied saved its log and still exited with status 0, though its memory had [the only copy](../../docs/operate/recovery.md#if-the-objects-are-lost-too).

**Second fix.** Every halted node exits with status 1, once it has saved what it may. `TestAHaltedNodeWhosePrefixWasEmptiedDoesNotSayThatItHasLeft` failed before.

**Attacked again** at 24aec65, with real processes. All twelve nodes exited with status 1, with the prefix emptied or the head replaced in three ways. With the right head back in those three, all 100 keys were there.
