# errands-7: `cairn undo` could not empty a full store

**Found by** an independent test of the operator's tools, with real processes. Each run stopped at its first key, before the deletions that would have made room.

**Cause.** `NOSPACE` ended the run, where other refusals leave one key alone.

**Fix.** It is one of those. The command names the keys, makes the other changes, and fails. A second run puts them back.

**Weighed.** To delete first: that changes the order of every undo, and misses values that shrink.

**Test.** `TestAFullStoreIsEmptiedThoughTheFirstKeysFindNoRoom` in internal/tool/undo.
