# moves-2: `cairn adopt` took an empty prefix for proof that there was no other home

**Found by** an independent test of [N4](bug-known-N4-adopt-can-leave-two-homes.md)'s fix, with real processes. Its other case is [tools-2](bug-tools-2-adopt-reopens-a-closed-home.md).

**How it showed.** A cluster moved from a to b and on to c, and b was deleted. `cairn adopt` on a opened it again, with no flag.

**Cause.** The original was looked for at b, and counted as gone.

**Fix.** An empty place counts only for a `file://` directory that was not closed, which is how a renamed one looks. Otherwise it takes `--assume-no-original`.

**Cost.** That flag, for a copy whose original has been deleted.

**Test.** `TestAnEmptyPlaceCountsOnlyForADirectoryThatHasLeftIt` in internal/storage/archive/identity.
