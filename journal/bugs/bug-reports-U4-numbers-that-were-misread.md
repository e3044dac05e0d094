# reports-U4: numbers that were misread

**Found by** an independent test against other projects' bug reports, on 7e9f140d. `cairn limit set --keys 250.000` set a limit of 250 keys. `cairn log --since 20270109` took the date for a revision, showed nothing, and exited with 0.

**Cause.** `size.Parse` took any fraction whose value is whole. The log did not compare its start with the newest revision.

**Fix.** Every size and count, of any flag or setting, refuses a point before exactly three digits if no unit or exponent follows, and says how to write thousands. `1000.0`, which templates write, and `1.125GiB` are read as before.
The log refuses a start beyond the newest revision.

**Tests.** `TestSizesAreReadWithOrWithoutAUnit` and `TestAWrongLimitIsRefusedBeforeAnyNodeIsAsked` have the new cases, and failed without the fix. `TestTheLogNamesEachChangesUserAndCauseAndAnUndoTakesBackOneUsers` has the log's. It costs nothing.
