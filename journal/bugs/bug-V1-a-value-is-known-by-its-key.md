# V1, V5: A value is known by its key and revision

**How it showed.** A user put a value with the length and the xxhash64 of one that it could only read. After the next snapshot, a node with an
empty disk served the forgery (V1). With the same checksum and another length the first value could not be found, `cairn restore` failed, and a
leader that lacked it took no more snapshots, even after the key was deleted (V5).

**Cause.** A snapshot's block held bare values, told apart by checksum. And the keeper gave up a snapshot only on an error that the real loader
never returned, so it tried the same old state for ever.

**Fix.** The block has each value's key and revision, and a reader picks by those. The other places were read for the same mistake: chunks, recent
records, the cache and a write's operands all go by the revision and the ordinal of the change, which no two values share.
The loader's errors for a lost value now end the snapshot, and the next begins from a newer state.

**Tests.** `TestValuesWithOneChecksumAreToldApart` and `TestSnapshotsResumeOnceTheKeyOfALostValueIsDeleted` in `internal/storage/archive`, and
`TestALiveValueThatTheBucketHasDroppedIsNotRetained` in `internal/storage/history`. Both original reproductions, with real processes, pass.

**Cost.** The bucket has version 5 and its sections version 4. A snapshot holds the key of each large value twice, before compression.

**Attacked.** Every use of a value's checksum was read: compares, `ignore_value`, parked writes, the cache, imports and snapshots. Each goes by revision and ordinal too, and the cache takes only committed values.
The test of two values with one checksum fails without the fix.
