# operator-G4: `undo --by` failed after a live import

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** If etcd had been compacted, it said that a revision which nobody had named was not retained.

**Cause.** It started at the floor, which for an import is a state that etcd had only in part.

**Fix.** Without a moment it starts at the switch, if that is later than the floor. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserTakesNoWriteOfEtcdsForTheImporters` (internal/tool/undo), on entries as v0.5.0 stored them.
