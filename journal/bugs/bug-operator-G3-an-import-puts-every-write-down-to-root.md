# operator-G3: a live import put every write down to root

**Found by** an independent test of the operator's tools, on v0.5.0.

**How it showed.** `cairn log` named root for what alice had written to etcd during the import, and `undo --by root` took it back.

**Cause.** Each entry names its caller, who for an import is whoever runs it.

**Fix.** Readers ignore the author of every revision up to the switch, which mends stored history too. New imports log none. [Page 1361](../1361-an-undo-that-does-not-guess.md) has the rule, the options and the cost.

**Test.** `TestAnUndoByUserTakesNoWriteOfEtcdsForTheImporters` (internal/tool/undo), on entries as v0.5.0 stored them. `TestAnImportNamesNoAuthorAndItsProvenanceCanBeFollowedWithoutKeys` (internal/kv/store) checks new ones.
