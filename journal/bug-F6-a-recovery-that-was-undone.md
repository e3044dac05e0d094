# F6: A rebuild preferred a recovery that had been undone, and dropped every write since

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** The head was lost, and rebuilt. Before starting any node, the operator put the old head back, which loses less. The cluster confirmed 200 more writes. When the head was lost again,
all three nodes saved their logs, and `cairn recover` kept none of the 250 keys.

**Cause.** The first rebuild had uploaded its jump, whose epoch outranks every other, and which no keeper deletes. The second took it that the jump had given up all that was off its branch.

**Fix.** A jump counts only if a head, a record, a saved log, a snapshot or a leader's chunk shows that some node has gone on from it. Otherwise it has confirmed nothing, and the recovery is simply made again,
to a later epoch and revision. The same goes for the chunks that a recovery without voters finds past the tip, where such a jump would have outranked the survivors' logs.

**Turned down.** Having nodes refuse a head that was put back over a jump would take away the better remedy, and cost a listing of all chunks at each start.

**Tests.** `TestARebuildKeepsAJumpOnlyIfSomeNodeHasGoneOnFromIt` in internal/recovery, and `TestTheJumpOfARecoveryThatWasUndoneIsNoPartOfTheTail` in internal/archive. Both failed before.
`TestARebuildKeepsARecoveryThatGaveUpWhatANodeRemembers` had demanded that an unused jump be kept, which is the bug. It now demands that once a node has seen the jump, and before then the same entries and a later jump.

**Cost.** A second rebuild repeats the first one's warnings and refusals if no node ran between them.

**Not covered.** If nodes did run on the first recovery, they refuse the old head. An operator who deletes their records to get past that must also move away the chunks of that branch.
