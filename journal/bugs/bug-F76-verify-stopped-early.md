Closed by [416](../416-formats-gaps-and-sleepers.md).

# F76: `cairn verify` did not name every damaged object

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** With an index and one chunk lost, it quit before it had checked any chunk or snapshot. Of several lost parts of a snapshot it named the first. And it called an object with bytes after its end sound,
though the keeper's alert for it says to run `cairn verify`. That breaks promise 50. In the first two cases it did fail.

**Cause.** A gap in the list of chunks was a fatal error, the checks of a snapshot end at their first error, and all reads are by range.

**Fix.** It bridges gaps as the keeper does, reads each part of a damaged snapshot by itself, and compares sizes with a listing.

**Test.** `TestVerifyNamesEachOfManyDamagedObjects` in internal/storage/archive. Its four cases failed before.

**Cost.** One listing, and a second reading of a snapshot that is damaged.

**What cannot be named.** An object whose name only a lost index knew. For a chunk, the range of entries is given instead. Earlier indexes need no putting back, since the keeper rebuilds them all.

**Attacked** at e13a727, with real processes. It named each of 130 single harms, and blamed nothing in 87 runs beside a cluster that was writing and deleting. It failed for all 35 mixes of two or four harms, and named every object in 32.
In the others an index was lost and a chunk's end damaged. That chunk is called missing, under a name with the right range but epoch 0, which no object has.

**Still open** for such a chunk. The report does say that the name stands for entries that are missing or corrupt.
`TestVerifyNamesADamagedChunkThoughItsIndexIsLost` in internal/storage/archive is marked.
