# keys-1: A node that had been killed opened a clone of a cluster that had stopped cleanly

**Found by** an independent test of the fixes for keys, moves and undo, with real processes.

**How it showed.** The node led on the clone while the others ran on the original, and two clients won one compare-and-set.

**Cause.** [moves-7](bug-moves-7-a-node-waits-while-it-is-needed.md)'s fix admitted any node that had not left, whatever the head said.

**Fix.** Under a released head with no voters no disk is needed, so the node waits like the rest. A head that was put back to such a one shows against the disk before that.

**Cost.** At a new address of the same store, that node waits for a leader or for `cairn adopt`.

**Test.** `TestANodeThatHasCrashedIsNotAdmittedAtACloneOfAClusterThatHasStoppedSince` in internal/storage/archive/identity.
