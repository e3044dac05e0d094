# known-N50: the rule `served` forbade what promise 9 allows

**Found by** [a run beside 60,000 writes a second](../730-checking-succession-zones-and-overload.md), with seed 7324.

**How it showed.** Repeats that were 31 s and 948,000 revisions old were told "too old to know", and the run failed.

**Cause.** There were two. Nodes kept only 900,000 ids for sure, which 314df3e8 mended. And `served` allowed no such answer at any age, so a faster run would still fail though the promise held.

**Fix.** `served` allows that answer only beyond the whole limit: ten minutes, or a million revisions and 30 s. This changes a rule of a fault test. The answers of seed 7324 would still break it, and `resolve` is as it was. That run was not repeated.

**Test.** `TestAnIDMayBeTooOldInAHarmlessFaultOnlyBeyondThePromisedLimit` in `test/promises/check`.
