# unshown-N3: Only a start noticed that a checkpoint had rotted

**Found by** reading (K106), and shown by an independent test that flipped a bit in each node's checkpoint and emptied the bucket.

**Cause.** Nothing read the files while the node ran, so rot could gather on every disk for as long as an idle cluster lived.

**Fix.** A node [reads them back](../1320-what-readiness-says-of-a-disk.md#reading-back), and writes another checkpoint if one is damaged. It is not ready meanwhile.

**The script still fails.** It flips the bits after all nodes have been killed, so it damages all four copies while no program runs. Reading cannot help there. Parity in the files would pass it, but only for damage as small as the script's, and was not built.

**The other cases of K106.**

- A listing of the folder that failed or took over 3 s was taken for an empty folder for the life of the process, which then deleted the files. It is now tried again at each restore and step.
- Entries that a log lost by being written afresh waited up to 10 s in memory. They now go to the trail at the next step, within 50 ms.
- Without voters, an entry can reach the bucket before any log. If its object is lost and the node is killed in that moment, it is gone. That remains: it is the bucket that confirms in that mode.

**Tests.** `TestRotInAnyFileIsFoundWhileTheNodeRuns`, `TestSoundFilesAreReadBackAndKept`, `TestAFolderThatCouldNotBeListedIsNotTakenForEmpty` and `TestEntriesThatALogLosesByBeingWrittenAfreshGoToTheTrailAtOnce`.
