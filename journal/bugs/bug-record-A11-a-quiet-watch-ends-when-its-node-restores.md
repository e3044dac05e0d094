# record-A11: a quiet watch ended as compacted when its node caught up from the bucket

**Found by** an independent check of clients' records, with real processes.

**How it showed.** A follower was cut off during a compaction, and restored. A watch on it, whose key had never changed, got the compaction error.

**Cause.** When history skips ahead, live watchers go to replay, which ended every cursor that was compacted.

**Fix and cost.** Those of [known-F93](bug-known-F93-a-compaction-ends-a-watch-in-replay.md).

**Test.** `TestOnlyAWatcherThatWasOwedSomethingEndsWhenItsNodeSkipsPastACompaction` in internal/watch failed before.
