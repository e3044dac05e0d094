# known-F93: a quiet watch was ended by a compaction that came while it was in replay

**Found by** a test of earlier fixes, with real processes. [Its first page](bug-F93-a-second-compaction.md) narrowed it to 29 watches of 78,480.

**Cause.** Two places ended a watch as compacted. One asked history whether the watch was owed anything, and saw only watches that had just come from another node. The other, in a pass, went by the cursor alone.

**Fix.** A pass ends nobody for a compaction. It gives the watcher to `admit`, so that only the first place remains. Both use `Oldest` as their floor, or a watcher could go round between them.
A damaged chunk used to end every watcher that was looked up with one that needed it. The look-up now halves its cursors until it has those that do not.

**Cost.** A slow watcher that a compaction passes costs a read of the chunks' keys. If that needs a bucket that is down, it is told later, where it was told at once.

**Tests.** In internal/watch, `TestAQuietWatcherOutlivesACompactionThatComesJustAsItIsPlaced` was marked, and passes unchanged. `TestDamageLeavesInDoubtOnlyTheOvertakenWatchersThatNeedIt` failed before.
