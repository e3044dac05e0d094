# F19. A stranger could make root's snapshot of a halted node fail

**Found** by a tester of the fix of Q1. While callers without credentials asked a halted node for snapshots in a loop, up to 5 of root's 50 failed with `this node is already saving a snapshot`.

**The cause.** Since Q1 a halted node judges that call in its handler, which took the lock for snapshots first.

**The fix.** It also judges the caller before it takes the lock. That costs nothing. `TestAStrangerKeepsNobodyFromSavingAHaltedNode` in internal/server/etcdapi failed before.

**Attacked** by a tester of the fix, on real nodes. Root saved 50 snapshots of 50 from a halted node beside 1 stranger, and beside 16.
