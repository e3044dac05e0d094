# known-K102: A leader that was put back misses a forgotten chunk behind one that it remembered

This page also has K16, K110, K111, K112, K117 and K118.

**Who found it.** A reading of [known-J14](bug-known-J14-a-leader-put-back-with-its-memory.md), which had named it and left it open.

**How it showed.** Only in the simulation. A leader is resumed from an image of its memory, and hears no quorum. In the run that it forgot, it had uploaded two chunks and named neither. It remembers the entries of the first. It went on through the bucket, without the confirmed writes of the second.

**Cause.** `traceOwnChunks` listed only the chunks that begin just after the tip.

**Tried, and not kept.** In [the patch](bug-known-K102-looking-behind-a-chunk.patch), if that listing has a chunk of its own that the leader remembers, and no quorum answers, it lists the whole tail, as a winner does. It reads a chunk that differs
from its log, from the place in the log where that begins, and gives way if it follows there. The story then passes for all its seeds.

But the second listing comes after the first, in every read of the evidence, and that is too much for a bucket that is slow or throttles. Two stories that are ordinary faults then made no progress:
`TestALeaderThatLosesItsQuorumConfirmsWritesThoughEachRequestTakesAThirdOfALease` and `TestTheLastOfTwoVotersTakesOverOnAThrottledBucket`.

**Left to try.** Look once each time the quorum is lost, and not in each read. Or list, beside the first, the chunks that begin after the last one that the leader remembers having cut, which adds no trip.
The leader also makes no such look until a head has named an entry of its epoch, which is about its first second.

**Still open,** as a part of known issue 16. `TestALeaderThatIsPutBackWithItsMemoryFindsAForgottenChunkBehindAnother` in test/sim is marked.

## The others

- **K16,** a follower that is resumed, was not tried again. The idea that is left lets every winner take unnamed chunks for half a second at most. J14 measured 90 ms more for each failover after a cut, to save a tenth of a second of writes in a case whose rest is 47.
- **K110, K111, K112, K117 and K118** are stated limits of the promises, for which no fix was proposed. Nothing was changed.
