# leads-L3: `undo --by` put back a bad value that another user had carried along

**Found by** a reading of the code, and shown by an independent test on v0.5.0.

**How it showed.** Bob put a key with `ignore_value` between two of alice's puts. The undo restored her first, and exited with 0.

**Cause.** Only the user's last unbroken run of writes counted.

**Fix.** A key is named if another user has changed it at any time since the user's first write. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserLeavesEachKeyAsItWouldBeWithoutThatUserOrNamesIt` (internal/tool/undo) runs 600 random histories beside a model that leaves the user out. It fails with the old rule put back. The command's own test expected the old result for such a key, and exit code 0 beside named keys. It now expects a failure.
