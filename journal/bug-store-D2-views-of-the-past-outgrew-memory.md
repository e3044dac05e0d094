# store-D2 and store-D3: reads of one key at old revisions took a node past its memory

**Found** by an independent test of the store's answers.

**How it showed.** Sixteen lists of one key, at sixteen old revisions, took a node of 512 MiB to 787 (store-D2). After a deletion of 330,000 keys, 200 reads of one key from before it took
a leader of 2 GiB to 2,755 MiB and 35 s, and it was deposed (store-D3).

**Cause.** What a view of the past builds was in no account. A difference has every changed key of the range, and sixteen were kept. An undone state has every deleted key, and each reader that came before the first had finished made its own.

**Fix.** Whatever passes 256 KiB is built by one reader at a time, who first looks whether another has made it. Together these have `--recent-bytes`, beside the last one. Idle ones are dropped, and a builder waits while those that are being read fill the budget.
The two cases now peak at 362 MiB, and at 7 MiB more in 0.5 s.

**Turned down.** Differences in windows of keys: each page of a list has the whole range's count, which would then take a scan. Reading across a large deletion by the index, with no undoing: the cache of values would not keep what such a list needs.

**Cost.** Several long lists of different old revisions, on a small node, work their differences out again for each page. An undone state that was dropped lasts until its readers have finished, which nothing counts.

**Tests.** `TestReadsOfManyOldRevisionsKeepWithinTheirBudget` and `TestReadersWhoComeTogetherUndoALargeDeletionOnce` in internal/storage/history. Without the fix, 200 readers allocate 1.2 GB, and one 6 MB.
