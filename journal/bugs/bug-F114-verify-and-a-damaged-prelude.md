# F114: One lost chunk made `cairn verify` skip the rest of a prelude

**Found by** a tester of the operator's tools, with real processes. [F30](bug-F30-no-key-changes.md)'s fix caused it.

**How it showed.** With two chunks and the snapshot of a prelude lost, the command failed, but named only one chunk. That breaks promise 50. And `cairn inspect snapshot` did not know the prelude's snapshot.

**Cause.** The check of the prelude ended at the first break in its chain, as that of the history did before [F76](bug-F76-verify-stopped-early.md).

**Fix.** It bridges gaps in the same way, and `inspect` looks at that snapshot too.

**Test.** `TestVerifyNamesEachDamagedObjectOfAPrelude` in internal/storage/archive and `TestThePreludesSnapshotCanBeInspected` in internal/tool/inspect failed before.
The tester's case now reports all three. No index lists a prelude's chunks, so a lost one is given by its range of entries, under epoch 0, and the tester's script does not count that as its name.

**Cost.** One more listing, if a prelude is damaged.

**Attacked** at b89f418 only with the finder's case, on a prelude of 16 chunks: the snapshot is named, both lost chunks are given by their exact ranges, and `cairn inspect snapshot` shows the prelude's. The change was read, and nothing was found.
Both tests failed 5 of 5 runs without the fix, and passed 10 of 10 with it.
