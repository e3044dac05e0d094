# F3: A restored cluster could be restored to a time before it began

**Found by** a tester of the operator's tools, with real processes and no fault.

**How it showed.** A cluster was restored to an old revision. `cairn restore --time` from that copy, to a time between that revision and the first restore, gave the old keys. The keys at that time had been others.

**Cause.** The copy's first snapshot keeps the stamp of the source's write, and was taken to hold until the next entry.

**Fix.** A time before a jump that directly follows the floor is not in the retained history.

**Test.** `TestAForkIsNotRestoredToATimeBeforeItWasMade` in internal/storage/archive, which failed before.

**Cost.** The same times are refused if the floor happens to be the last entry before a recovery. `--revision` gives that state.

**Attacked** at a30f388. The first case is refused with real processes.
