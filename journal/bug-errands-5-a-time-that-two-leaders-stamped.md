# errands-5: A time that two leaders had stamped was restored with no warning

**Found by** an independent test of the operator's tools, with real processes. After a handover to a clock that was 20 s behind, `--time` from before it gave the state of 20 s later. 13136ef0 has it too.

**Cause.** The longest series of stamps in order is believed, which was the second leader's. The warning came only for a stamp that was corrected next to the answer.

**Fix.** It also warns if any chunk before the answer has a later stamp, or any after it an earlier one, and names that chunk's revision. A stamp in the future is no rival.

**Why not the right state.** Two runs leave the same bucket: the second clock was 20 s behind, or the first was 20 s ahead. The promise for stamps that are out of order is a warning.

**Test.** `TestATimeThatTwoLeadersHaveStampedIsWarnedOf` in internal/storage/archive.
