# O9: A recovery made an empty cluster of an interrupted import

**How it showed.** A node that met such a prefix advised `cairn recover`, among other things. That kept "everything through revision 1", and warned of nothing.

**Cause.** The empty store is always a history that a rebuild can keep, and a snapshot without its meta is no trace of anything.

**Fix.** A rebuild refuses if it would keep nothing of objects that only a founding has written, even with `--accept-loss`. The node advises only running the import again.

**Test.** `TestARebuildMakesNoClusterOfAnInterruptedImport` in internal/storage/archive. The original reproduction passes.

**Cost.** None.

**Attacked.** Read, for an import that is interrupted after its snapshot's meta: a rebuild then keeps that snapshot. The test fails with the refusal reverted.
