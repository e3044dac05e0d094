# record-A7: a filtered watch ended as compacted, though it was owed nothing

**Found by** an independent check of clients' records, with real processes.

**How it showed.** A watch with `NOPUT` was between nodes during a compaction, which took a put of its key.

**Cause.** The look-up of what a watch had missed knew its keys, and not its filters.

**Fix.** A `history.Cursor` has the filters. A chunk's list of keys already says which changes are deletions.

**Cost.** None.

**Test.** `TestAWatcherIsNotOwedTheCompactedChangesThatItFilters` in internal/watch failed before.
