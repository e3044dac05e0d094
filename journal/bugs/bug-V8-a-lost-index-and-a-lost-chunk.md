# V8: A lost index and a lost chunk

**How it showed.** With an index and one of its chunks both gone, nothing was folded, compacted or deleted again, and the head grew by a chunk a second.

**Cause.** Rebuilding the indexes failed at any gap above the floor, and everything that could raise the floor needed the indexes.

**Fix.** The rebuild lists the gap as a chunk that is missing, which all else already copes with. The hard part is where the gap begins, since the bucket also holds
chunks that deposed leaders left. It begins after the last chunk that a sound index names, or that ends in the same epoch as a position known to be ours and before it.
If there is none it begins at the floor. Chunks within a gap are spared, and the indexes are rebuilt again if the lost one comes back.

**Tests.** `TestHousekeepingOutlivesTheLossOfAnIndexAndOneOfItsChunks` and `TestAGapIsNotFilledByGuessingAndClosesWhenItsChunkIsBack` in `internal/storage/archive`.
The original reproduction passes.

**Cost.** Indexes may list a gap, within the same version as [V1](bug-V1-a-value-is-known-by-its-key.md). If the lost chunk began an epoch, sound chunks of the lost index
before it are unreadable too, as they were. Errors name the gap, whose name ends in `.e0`, and so give the last entry of the object to look for.

**Attacked.** It broke. Rebuilt indexes can name an attempt at a chunk that no head had named, in place of a lost chunk and its sound neighbour. If the keeper had already listed that attempt as garbage it
deleted it, and later the neighbour. It now lists the bucket afresh after a rebuild: `TestAChunkThatRebuiltIndexesNameIsNotDeletedAsTheGarbageThatItWas`.
A delete that was already on its way can still land. Both earlier tests fail without their fix.

**The late delete.** It took the sound neighbour with it. The cause is that a rebuild broke the rule for deleting: it named what the keeper had judged that no head could name again.
A rebuild cannot know which deletes are on their way, so the keeper no longer sends one that could matter. An attempt at the live history that reaches from one named chunk into another stays until the floor has passed it.
One that lies within a single chunk can stand in for nothing but that chunk, when it is lost already, and goes as before. So does a chunk of another history.

Trying every range for the attempt showed a second way, with no delete at all. An attempt that began inside the sound chunk was named, and the start of that chunk fell into a gap.
A rebuild now passes over a chunk that follows none and begins inside a later writer's.

**Tests.** `TestNoSoundChunkIsLostToADeleteThatLandsAfterTheIndexesAreRebuilt` required that the delete be sent. It now lets it land late if it is sent, for four ranges, of which the first is the old one.
Two fail without the fix, and the other two still require the delete. `TestNoLeftoverUploadCostsARebuildASoundChunk` tries 45 ranges against each of three losses, and
`TestAnAttemptThatSpansTwoChunksGoesOnceTheFloorHasPassedIt` sees the attempt go in the end. Both failed before.

**Cost.** Such an attempt stays for as long as its history does. Each listing reads its footer, and one chunk.

**Attacked with real processes.** Killed leaders left uploads, and 20 times a chunk beside one was lost with its index. No sound chunk was deleted, and no event was wrong.
But the cost above is understated. Earlier indexes are found only through the newest. If that one is lost with a chunk that began an epoch, the gap takes in their chunks too, and they are deleted: nine lost entries made a gap of 468, and a restore into it failed.

A leftover chunk that could not be read stopped every sweep: [F43](bug-F43-one-unreadable-leftover.md).
