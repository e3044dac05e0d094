# stamps-1: `--time` believes a clock that was behind

**Found by** a reading of the code, and shown by a unit test only.

**How it showed.** A second leader's clock was an hour behind. A time in its term gave revision 57 for 32, and no warning.

**Cause.** The longest series of stamps is believed. The warning came only if a stamp that was passed over lay on the wrong side of the time asked for.

**Not fixed.** The command now warns, as promised, of each step back in the stamps before the answer, with its revision and size. A warning is no fix: it still chooses the wrong state.

**Why not the right state, or a refusal.** A first clock that was ahead leaves the same bucket. To refuse would end `--time` for a whole restore period after any clock was put right. `cairn undo --yes` goes on after the warning.

**Cost.** A needless warning where the later clock was right.

**Tests.** In internal/storage/archive, `TestATimeInTheTermOfAClockThatWasBehindGivesThatTimesStateOrNone` shows the wrong state, and is marked as expected to fail. `TestATimeAfterTheStampsWentBackIsNotRestoredWronglyInSilence` checks the warning.

**Fixed** in format 12: see [930](../930-what-a-time-means.md). Each entry now says how its leader's clock stood to the object store's. Its test is no longer marked, and has moved to timeline_test.go.
