# tools-4: `last-copy-*.db` lacked confirmed writes that its node held

**Found by** an independent test of the operator's tools. The prefix was emptied, and the leader confirmed a write and died before the followers heard of the commit. The file that each saved as it stopped lacked that write.

**Cause.** The file had the state that the node had shown. A node that had shown nothing saved nothing.

**Fix.** It has the state at the end of the log, as a halted node's snapshot does, and by the same code.

**Cost.** The file may have last writes that were never confirmed.

**Test.** `TestALastCopyHasTheWritesThatItsNodeHasNotShown` in internal/node.
