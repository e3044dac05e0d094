# store-D2 and store-D3: reads of one key at old revisions took a node past its memory

**Found** by an independent test of the store's answers.

**How it showed.** Sixteen lists of one key, at sixteen old revisions, took a node of 512 MiB to 787 (store-D2). After a deletion of 330,000 keys, 200 reads of one key from before it took
a leader of 2 GiB to 2,755 MiB and 35 s, and it was deposed (store-D3).

**Cause.** What a view of the past builds was in no account. A difference has every changed key of the range, and sixteen were kept. An undone state has every deleted key, and each reader that came before the first had finished made its own.

**Fix.** Whatever passes 256 KiB is built by one reader at a time, who first looks whether another has made it. Together these have `--recent-bytes`, beside the last one. The idlest are dropped. A reader takes 2,048 changed keys at a time, and holds the difference only weakly between them.
The two cases now peak at 362 MiB, and at 7 MiB more in 0.5 s.

**A first fix that failed (answers-2).** Differences that were being read were counted, and a builder waited while those filled the budget. An independent test of the fix showed that a reader who waited for a silent bucket then held up lists
that needed none. The count and the wait are gone, and those who search the bucket have a turn of their own. `TestAReaderThatWaitsKeepsNoDifferenceAndHoldsUpNoOther` hung with that fix.

**Turned down.** Differences in windows of keys: each page of a list has the whole range's count, which would then take a scan. Reading across a large deletion by the index, with no undoing: the cache of values would not keep what such a list needs.

**Cost.** Several long lists of different old revisions, on a small node, work their differences out again for each page. An undone state that was dropped lasts until its readers have finished, which nothing counts.

**Tests.** `TestReadsOfManyOldRevisionsKeepWithinTheirBudget` and `TestReadersWhoComeTogetherUndoALargeDeletionOnce` in internal/storage/history. Without the fix, 200 readers allocate 1.2 GB, and one 6 MB.
