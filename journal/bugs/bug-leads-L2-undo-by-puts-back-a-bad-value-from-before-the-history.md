# leads-L2: `undo --by` put back a bad value from before the history

**Found by** a reading of the code, and shown by an independent test on v0.5.0.

**How it showed.** Alice's first bad put had left the history. The undo took back her second, restored the first, and exited with 0.

**Cause.** The value at the floor was taken for somebody else's.

**Fix.** Unless a moment is given, such a key is left and named, and the command fails with the `--revision` that accepts it. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserLeavesEachKeyAsItWouldBeWithoutThatUserOrNamesIt` (internal/tool/undo) runs 600 random histories beside a model that leaves the user out. It fails with the old rule put back.
