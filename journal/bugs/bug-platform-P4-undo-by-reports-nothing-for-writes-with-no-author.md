# platform-P4: `undo --by` found nothing where it could not know

**Found by** an independent test of upgrades, on v0.5.0.

**How it showed.** A user deleted three keys under v0.4.0. After the upgrade the undo had nothing to do, `log --user` was empty, and both exited with 0.

**Cause.** A change with no author passed for somebody else's.

**Fix.** `undo` names each key that has such a change, and `log --user` counts them. Both fail, and name the revision after which authors are known. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserLeavesEachKeyAsItWouldBeWithoutThatUserOrNamesIt` (internal/tool/undo) runs 600 random histories beside a model that leaves the user out. It fails with the old rule put back. So does `TestTheLogNamesEachChangesUserAndCauseAndAnUndoTakesBackOneUsers` (cmd/cairn).
