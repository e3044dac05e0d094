# V8: A lost index and a lost chunk

**How it showed.** With an index and one of its chunks both gone, nothing was folded, compacted or deleted again, and the head grew by a chunk a second.

**Cause.** Rebuilding the indexes failed at any gap above the floor, and everything that could raise the floor needed the indexes.

**Fix.** The rebuild lists the gap as a chunk that is missing, which all else already copes with. The hard part is where the gap begins, since the bucket also holds
chunks that deposed leaders left. It begins after the last chunk that a sound index names, or that ends in the same epoch as a position known to be ours and before it.
If there is none it begins at the floor. Chunks within a gap are spared, and the indexes are rebuilt again if the lost one comes back.

**Tests.** `TestHousekeepingOutlivesTheLossOfAnIndexAndOneOfItsChunks` and `TestAGapIsNotFilledByGuessingAndClosesWhenItsChunkIsBack` in `internal/archive`.
The original reproduction passes.

**Cost.** Indexes may list a gap, within the same version as [V1](bug-V1-a-value-is-known-by-its-key.md). If the lost chunk began an epoch, sound chunks of the lost index
before it are unreadable too, as they were. Errors name the gap, whose name ends in `.e0`, and so give the last entry of the object to look for.

**Attacked.** It broke. Rebuilt indexes can name an attempt at a chunk that no head had named, in place of a lost chunk and its sound neighbour. If the keeper had already listed that attempt as garbage it
deleted it, and later the neighbour. It now lists the bucket afresh after a rebuild: `TestAChunkThatRebuiltIndexesNameIsNotDeletedAsTheGarbageThatItWas`.
A delete that was already on its way can still land. Both earlier tests fail without their fix.

**Still open.** `TestNoSoundChunkIsLostToADeleteThatLandsAfterTheIndexesAreRebuilt` shows that delete, and the sound neighbour is then lost too. It is marked as expected to fail. No fix was tried.
