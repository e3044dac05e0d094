# chores-7: The original's closed head was copied to the new home, and ended its nodes

**Found by** an independent test of the operator's tools, with real processes.

**How it showed.** After a move, the job that had made the copy ran once more, with deletion. All nodes started over and exited, though they had the only copy. A recovery kept 10 of 310 confirmed keys. Nodes of 13136ef0 halted, and kept all.

**Cause.** Any closed head ended a node, before it was checked against the newest that the node knew of. So did any closed identity at a leader.

**Fix.** A true closing is put over the newest head, and keeps the identity's id. Any other is a rollback, so the node halts, and can be asked for a snapshot.

**Left.** The halt itself is [chores-6](bug-chores-6-a-copied-closing-halts-the-new-home.md).

**Test.** `TestAClosedHeadEndsANodeOnlyIfItIsNoRollback` in internal/node. The leader's look at the identity was checked only with a script.
