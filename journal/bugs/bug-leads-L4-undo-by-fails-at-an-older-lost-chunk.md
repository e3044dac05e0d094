# leads-L4: one lost chunk stopped `undo --by` and `cairn log`

**Found by** a reading of the code, and shown by an independent test on v0.5.0.

**How it showed.** Both failed with the chunk's name alone, though the user's writes came later.

**Cause.** `authors.Walk` returned the first error.

**Fix.** It goes on past damage. `log` prints all that it can read, and then fails with the revisions that it lacks. `undo` still changes nothing, since the user may have written there, and names the `--revision` of the next snapshot. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserThatMeetsALostChunkNamesAMomentThatWorks` (internal/tool/undo).
