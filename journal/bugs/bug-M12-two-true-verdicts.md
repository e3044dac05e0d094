# M12: A test of the benchmark's checker got another true verdict

**Found by** CI on a busy machine, where `TestAnIgnoredCompareIsCaught` failed once under the race detector. Cairn has no part in that test.

**How it showed.** The test's server ignores compares. The checker caught that, but said "a wrong previous value", where the test wants "both replaced".

**Cause,** by reading. A write's sender and a watcher can each notice first, and the watcher's verdict left out the reason.

**Fix.** It now gives that too. The test is unchanged.

**Test.** `TestAnIgnoredCompareIsNamedThoughAWatcherSeesItFirst` in bench/internal/load lays out that order, and failed before with the same words.

**Cost.** None.
