# W1: After writes that compress well, killed nodes run out of memory at every start

**It showed** when 800 MB of repetitive values had been written and flushed, and all nodes were killed. None started again within 512 MiB.

**Cause.** The local log stored its base only when a segment of 16 MiB, compressed, was recycled. A start loads every entry after the stored base.

**Fix.** `Prepare` stores a newer base after 32 MiB of entries, as they are in memory. If it is behind, `Append` does so at 64 MiB. So a start loads what was unflushed when the base
was stored, and at most that much more. Ending segments early was turned down: it would take more disk in an outage, and still depend on `Prepare`.

**Test.** `TestAKilledLogGivesBackLittleOfWhatWasTrimmedHoweverWellThatCompressed` in `internal/storage/wal`. The original reproduction passes.

**Cost.** Two syncs for each 32 MiB, beside the appends. A start still decompresses the trimmed entries of a segment, a batch at a time. The format is unchanged.

**Attacked.** The power was cut at every operation while `Append` or `Prepare` stores the base, and nothing synced was lost (`TestACrashWhileTheBaseIsStoredLosesNothingSynced`).
The two also ran side by side on real files under the race detector.
