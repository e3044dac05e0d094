# homes-4: In a copy of the bucket, a branch can pass for an orphan (open)

**Found by** a reading of the code, and shown by a unit test only.

**How it shows.** A head was rolled back during a change of key, a second branch went on under the old key, and the bucket was then copied. A recovery of that copy, with a file that lacks the new key, passes over the first branch's chunk and says nothing. It deletes nothing.

**Cause.** A recovery [does without a chunk's key](bug-known-N22-a-retired-key-was-still-needed.md) if that chunk was put after those which take its place. A copy gives the objects new times, in any order.
By reading, it may also ask for the retired key of a true orphan.

**Left to try.** Always ask for the key, unless a saved log says that it was retired. That deletes the comparison of times, but a recovery with no saved log would need a dropped key again.

**Test.** `TestARecoveryAsksForTheKeyOfABranchThoughACopyHasGivenItANewTime` in internal/storage/archive, which is marked.
