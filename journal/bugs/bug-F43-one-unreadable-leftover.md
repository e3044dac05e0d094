# F43: One leftover chunk that could not be read stopped all deleting

**Found by** a tester of [V8](bug-V8-a-lost-index-and-a-lost-chunk.md)'s fix, by reading.

**How it showed.** In a test of the keeper. The bucket failed every read of one chunk that no head named, and nothing at all was deleted. That would have lasted until the floor had passed the chunk. No data was at risk.

**Cause.** The keeper reads such a chunk to see whether it must stay, and an error ended the whole search for garbage.

**Fix.** That chunk stays, the error is reported, and the search goes on. It reads no further leftovers, so that an outage does not cost each its retries.

**Test.** `TestALeftoverChunkThatCannotBeReadStaysAndHoldsUpNoOtherDeletion` in internal/storage/archive, which failed before.

**Cost.** Later leftovers that would need a read stay too, until the floor has passed the one that fails.

A reader of the fix found that a read which is given up spares its chunk.

**Attacked** at 785a99f, with real processes. Deleting went on past 16 to 18 leftovers whose reads failed, where the build before the fix deleted nothing. A read that hangs did harm: [F78](bug-F78-one-object-that-cannot-be-deleted.md).
