# storage-S4: A restore failed for an old chunk that it did not need

**Found by** an independent test of the storage. An index and a chunk from before the newest snapshot were lost. `cairn restore` failed as it copied the large values, all of which were in sound objects.

**Cause.** Without an index, the search for values followed the chunks back from the tip, and gave up unless they led to the floor.

**Fix.** It uses the chunks that it has reached, and reports the damage only if a value stays unfound.

**Test.** `TestTheLiveValuesAreReadThoughAnIndexAndAnOldChunkAreLost`. It costs nothing.
