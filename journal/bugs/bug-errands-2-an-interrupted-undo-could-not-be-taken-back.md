# errands-2: An undo that was interrupted in its first write could not be taken back

**Found by** an independent test of the operator's tools, with real processes. 13136ef0 has it too.

**How it showed.** The first transaction was applied after Ctrl-C. Only the second run printed a revision to go back to, and that left 64 of 100 keys undone.

**Cause.** The line was printed after the first answer.

**Fix.** It is printed before the first write is sent, with the revision that was read just before.

**Cost.** Taking an undo back also drops what others wrote under the prefix in that one round trip.

**Test.** `TestTheWayBackIsPrintedBeforeTheFirstWriteIsSent` in internal/tool/undo.
