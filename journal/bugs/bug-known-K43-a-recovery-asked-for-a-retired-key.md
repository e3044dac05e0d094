# K43: with no saved log, `cairn recover` asked for a retired key

**Found by** the second reading of [known-N22](bug-known-N22-a-retired-key-was-still-needed.md).

**How it showed.** An upload landed after its key had been retired, the head was lost, and no node had saved its log, as when all had stopped cleanly. The command asked for that key, or for `--accept-loss`.

**Cause.** Only a saved log told which keys were retired, and without that [such an object may be another branch's](bug-homes-4-a-copy-gives-an-orphan-a-new-time.md).

**Fix.** A node's record has the same list. It counts if the record's head is on the branch that is kept. A running node writes its record again within a minute, and as it stops.

**What is left.** If every node is lost within a minute of the change, nothing in the bucket tells the object from a branch, so the refusal is right.

**Cost.** An optional field in the record, of one id for each retired key.

**Test.** `TestWithNoSavedLogARecordOnTheKeptBranchShowsThatAKeyWasRetired`.
