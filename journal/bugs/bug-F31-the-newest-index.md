# F31: Losing the newest index and one chunk cost all earlier history

**Found by** a tester of the fix of [V8](bug-V8-a-lost-index-and-a-lost-chunk.md), with real processes.

**How it showed.** The index that the head names was deleted, and so was its first chunk, which began an epoch. The rebuilt indexes had a gap from the first entry, and a restore to any earlier revision failed.

**Cause.** The earlier indexes are found only through the newest, so nothing showed that their chunks were of this history.

**Fix.** The head itself says which position that index follows, and the rebuild now counts it as known.

**Turned down.** Believing the indexes that a listing finds. They may be of another history.

**Test.** `TestHistoryBeforeTheNewestIndexOutlivesTheLossOfThatAndItsFirstChunk` in internal/storage/archive, which failed before.

**Cost.** None. If the lost chunk is a later one that begins an epoch, the lost index's chunks before it are still unreadable, as V8 says.

**Attacked** with real processes. The first case now restores, as does its control. In eight more losses of an index and a chunk, watchers lacked no more revisions than that chunk had entries.
