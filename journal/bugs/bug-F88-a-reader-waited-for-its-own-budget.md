# F88: A reader of a missing index could wait for ever, and hold up all downloads

**Found by** a tester of the core, by reading.

**How it showed.** In a test, and not with real processes. The download of an index that had gone never returned.

**Cause.** To tell whether the index was lost or replaced, its reader fetches the newest one. It still held the first download's share of the memory, so behind a download that wanted nearly all of that, each waited for the other.

**Fix.** It gives its share back first.

**Test.** `TestAReaderOfAMissingIndexDoesNotWaitForItsOwnBudget` in internal/storage/archive was deadlocked before.

**Cost.** None.

**Attacked** by reading. The two other holders of that budget read only chunks and snapshots, whose absence takes no download to explain. No checked run that lost indexes stalled, but none was made to fill the budget.
