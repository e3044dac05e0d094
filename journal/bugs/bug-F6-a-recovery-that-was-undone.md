# F6: A rebuild preferred a recovery that had been undone, and dropped every write since

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** The head was lost, and rebuilt. Before starting any node, the operator put the old head back, which loses less. The cluster confirmed 200 more writes. When the head was lost again,
all three nodes saved their logs, and `cairn recover` kept none of the 250 keys.

**Cause.** The first rebuild had uploaded its jump, whose epoch outranks every other, and which no keeper deletes. The second took it that the jump had given up all that was off its branch.

**Fix.** A jump counts only if a head, a record, a saved log, a snapshot or a leader's chunk shows that some node has gone on from it. Otherwise it has confirmed nothing, and the recovery is simply made again,
to a later epoch and revision. The same goes for the chunks that a recovery without voters finds past the tip, where such a jump would have outranked the survivors' logs.

**Turned down.** Having nodes refuse a head that was put back over a jump would take away the better remedy, and cost a listing of all chunks at each start.

**Tests.** `TestARebuildKeepsAJumpOnlyIfSomeNodeHasGoneOnFromIt` in internal/tool/recovery, and `TestTheJumpOfARecoveryThatWasUndoneIsNoPartOfTheTail` in internal/storage/archive. Both failed before.
`TestARebuildKeepsARecoveryThatGaveUpWhatANodeRemembers` had demanded that an unused jump be kept, which is the bug. It now demands that once a node has seen the jump, and before then the same entries and a later jump.

**Cost.** A second rebuild repeats the first one's warnings and refusals if no node ran between them.

**A tester broke that fix in two ways,** with real processes.

- A recovery without voters jumps in the very epoch that the next bid then wins, so its jump passed for used. One more crash, and a second recovery kept none of 30 keys. A jump now counts only if
  something has reached its revision too. The test of the tail has that case, and there is `TestARebuildPassesOverARecoveryOfVotersThatWasUndone`.
- If the undone rebuild's head was later put back, every node took it for a new recovery, and dropped all writes since in silence. A rebuilt head now says the latest epoch of which it found a trace.
  A leader that has flushed in a later one came after it, so that head is refused as an older one: `TestTheHeadOfARebuildThatWasUndoneIsAnOlderOne`.

All three failed before. The head has one more field, in format 6. If a rebuild found no trace of an epoch that had served, because its records and chunks were all gone, a disk of that epoch is now refused, and a node
of it that was only cut off halts. They used to start over, and drop their writes.

**Not covered.** If nodes did run on the first recovery, they refuse the old head. An operator who deletes their records to get past that must also move away the chunks of that branch.

**Attacked** with real processes. At a30f388 the first case passed, as did a dozen other orders of an undone rebuild and a second loss, and two rebuilds in a row. The three cases above failed then, and passed at 0639e1a.
The change to `TestARebuildKeepsARecoveryThatGaveUpWhatANodeRemembers` had a second reader: it still fails if a rebuild does not pass over what a recovery gave up, and caught three mistakes planted in the first fix.

**Attacked again** at d587957, with real processes. Six series of plain recoveries kept every key, and took back the paused nodes, old disks and read-only nodes that had missed them. Two things broke.

- The cost was more than is said above. The whole bucket was put back by one failover, and rebuilt. A node that had been paused then woke, and wrote its record. From then on every node that started exited, and once the leader was killed
  nothing served until a second recovery. A read-only node never followed that rebuild, nor one after a winner had crashed between its first flush and its record. Nothing was lost. In a trial build that applied the rule only to the recovery's own head, all of these passed.
- A leader that is paused while a recovery is made and undone can go on in its own epoch. If the recovery's head is put back after that, no node notices: at most 29 of 100 keys were left, in five runs of five.

**Third fix.** The epoch was the wrong evidence, and is gone. A mark now has its head's time, and a rebuilt head has the command's, or the latest in any mark that it found. Until a node has bid on it, that head is an older one
if some mark is later. `TestTheHeadOfARebuildThatWasUndoneIsAnOlderOne` has the paused leader too, and `TestARebuildGivesUpAllThatCameBeforeIt` the other side. Both failed before.

**Its cost.** This one check goes by wall clocks. If the command's is behind the last leader's by more than the outage, and a node that the rebuild knew nothing of comes back before the first bid, that node halts
or is refused, and it may take a second recovery. If the command's is ahead, the undone head passes until the leaders' clocks have caught up with it.

**Attacked a third time** at 24aec65, with real processes. No documented recovery left a node halted: six series of plain ones, six of a whole bucket put back, and four with the nodes' clocks five minutes ahead.
The sleeping leader's writes were kept in eight runs and two controls, also if every node was down as the undone head came back. But the second cost loses writes that the fix before had kept: [F55](bug-F55-an-undone-rebuild-by-a-fast-clock.md).
A second reader found that the changed tests catch three planted mistakes. They ask less in one way, which is that bug: the later head must now have a later time.
