# errands-5: A time that two leaders had stamped was restored with no warning

**Found by** an independent test of the operator's tools, with real processes. After a handover to a clock that was 20 s behind, `--time` from before it gave the state of 20 s later. 13136ef0 has it too.

**Cause.** The longest series of stamps in order is believed, which was the second leader's. The warning came only for a stamp that was corrected next to the answer.

**Fix.** A time through which a clock has run at another place too is refused, and the error names both revisions. The entries' own count of time tells such a run from a jump over that time, which is passed over with a warning as before.
At first the command only warned, and `undo --yes` then went on with the wrong state.

**Why not the right state.** Two runs leave the same bucket: the second clock was 20 s behind, or the first was 20 s ahead.

**Cost.** Such a time needs `--revision`, even where the guess would have been right.

**Left.** It goes by the stamps that end chunks. A second place within the very chunk in which the clock jumped gets at most the warning.

**Test.** `TestATimeThatTwoLeadersHaveStampedIsRefused` in internal/storage/archive.
