# storage-S3: After an early chunk was lost, a restarted node refused every older revision

**Found by** an independent test of the storage. The chunk of entry 8 was lost with its index. A restarted node refused to read revision 82, which needs nothing of it.

**Cause.** `Archive.Keys` failed without saying how far the damage reached, so the node's index of keys gave up all that was not in memory.

**Fix.** The error tells the last revision that the damage hides, and the node goes on loading after that.

**Test.** `TestALostChunkRefusesOnlyTheRevisionsBeforeItsEnd`. It costs nothing.

**Not done.** K166 is no case of this: the previous value that such a watch wants is in the lost chunk. Nor was one function written for the ways to a revision, for restore, verify, backup and repair to share. This bug, S1, S2 and S4 each had a cause of a few lines, which such a function would not have removed.
