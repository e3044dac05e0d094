# moving-H1: an interrupted live import could not be run again

**Found by** an independent test of imports and encryption, which stopped the command as it uploaded etcd's history. The next run said that a cluster had lived there, and advised a recovery.

**Cause.** Objects without a head passed for an unfinished import only if each chunk had one entry. A live import writes longer ones.

**Fix.** A chunk of any length is an import's if it has the epoch of a snapshot of serial 0. The first head of that epoch is released, so no node ever writes in it.
A marker object was weighed. It would not have covered what 13136ef0 left, and one that outlived its import could make a real cluster pass for an unfinished one.

**Cost.** None.

**Test.** `TestAnImportOfHistoryThatLacksItsHeadCanBeRunAgainUnlessANodeHasWritten`.
