# homes-4: In a copy of the bucket, a branch could pass for an orphan

**Found by** a reading of the code, and shown by a unit test only.

**How it showed.** A head was rolled back during a change of key, a second branch went on under the old key, and the bucket was then copied. A recovery of that copy, with a file that lacked the new key, passed over the first branch's chunk and said nothing.

**Cause.** A recovery [did without a chunk's key](bug-known-N22-a-retired-key-was-still-needed.md) if that chunk was put after those which take its place. A copy gives the objects new times, in any order.
So it could also insist on the retired key of a true orphan.

**Fix.** No times are compared. A chunk that others have replaced is passed over only if an up-to-date saved log says that its key was retired. A key is retired once every chunk has been rewritten, so that one landed later.
Otherwise the command names the chunk and its key, and refuses. `--accept-loss` goes on, and the plan then names each such chunk. A chunk that no other replaces needs its key, whatever the flags.

A log's description is not authenticated. But whoever can forge one can also overwrite the chunk.

**Cost.** If a put landed after its key was retired, that key is gone, and no node that saw the change has saved its log, a recovery takes `--accept-loss`. Without the key, nothing else tells that bucket from the one above.

**Tests.** `TestARecoveryAsksForTheKeyOfABranchThoughACopyHasGivenItANewTime` in internal/storage/archive was marked. `TestARebuildDropsAChunkUnreadOnlyIfItsKeyWasRetiredOrTheLossIsAccepted` in internal/tool/recovery has both orders of times.
`TestARecoveryDoesWithoutTheKeyOfAnOrphanThatLandedLate` rested on the times alone, and now has a saved log.
