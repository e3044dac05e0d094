# reports-U2: `undo` did nothing for a misspelt prefix or user

**Found by** an independent test that followed users' reports, on v0.5.0.

**How it showed.** With a carriage return, quotes or a wrong capital, `undo` and `log` found nothing and exited with 0.

**Cause.** Both took their arguments as they came.

**Fix.** They read names as `cairn limit` does. `undo --by` fails if the history has no write of that user under the prefix, so a deleted user's can still be taken back. `log --user` fails if it shows nothing and there is no such user. `log --since` refuses a revision beyond the history, which is a part of reports-U4. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestTheLogNamesEachChangesUserAndCauseAndAnUndoTakesBackOneUsers` (cmd/cairn).
