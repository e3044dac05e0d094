Closed by [416](../416-formats-gaps-and-sleepers.md).

# F55: An undone rebuild's head passes if the command's clock was ahead

**Found by** a tester of [F6](bug-F6-a-recovery-that-was-undone.md)'s third fix, with real processes. Cairn's code was unchanged, but Go's `time.Now` was built to add an offset, since there was one machine.

**How it shows.** The head was lost, and rebuilt by a command whose clock was two minutes ahead of the nodes'. The old head was put back, and the cluster took over from it and confirmed 70 more keys.
Then the rebuilt head was put back. Every node went on from it, and 30 of 100 keys were left, in two runs of two. With right clocks the nodes halted, and a recovery kept all 100.
So they did with the wrong clock at 060a9d0, just before that fix. It breaks promise 45, since clocks may show any time.

**Cause.** `Mark.Check` knows such a head by a mark that was written after `Surveyed`. The fix put that in place of the epoch, which had caught this case. By reading, a record from a leader whose clock was ahead raises `Surveyed` too.

**Fix.** Either kind of evidence counts, until a node has bid on that head. `TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughTheCommandsClockWasAhead` in internal/storage/archive failed before.

**Cost.** The head has one more field. If a rebuild found no trace of an epoch that had served, as when the whole bucket was put back, a node of that epoch is refused or halts until another has bid. If it was running, its record
can keep the others from starting, and it takes a second recovery. `TestARebuildGivesUpAllThatCameBeforeIt` had demanded that such a node go on at once, and now demands the refusal: only the clocks tell it from this bug.

**What that left.** A leader that slept through the rebuild keeps its epoch. If the command's clock was ahead of its own too, its marks are just those of a leader from before the rebuild whose record was a minute old,
and a recovery must give those up. [F60's fix](bug-F60-an-undone-recovery-of-voters.md) tells them apart.

**Attacked** at a110f88, with real processes. The first case now halts and keeps all 100 keys, as does a sleeping leader with right clocks. Rebuilds by the guide left no node down: six series of plain recoveries, eleven of a whole bucket put back,
four with the nodes' clocks ahead, and three just after a takeover. The cost showed in two ways, twice each, where 24aec65 went on without 20 writes. With all other disks wiped, a paused node that woke before the first bid kept the rest from starting,
and the second recovery needed `--accept-loss`. With no log saved, every disk was refused, and `cairn recover` found "nothing to recover" until the head was moved away. It then kept every key.
A recovery of voters had no such check at all: [F60](bug-F60-an-undone-recovery-of-voters.md).

A second reader found the change to the test justified. It asks less only in that cost, and catches four planted mistakes. Neither it nor the tests of undone recoveries notice if a bid's epoch counts in place of the tip's,
if a mark without a holder counts, or if `SurveyedEpoch` takes in a recovery that no node went on from.
`TestARebuildGivesUpTheBidsAndRecoveriesOfWhichItFoundNoTrace` and `TestTheHeadOfASecondRebuildThatWasUndoneIsAnOlderOneThoughItsClockWasAhead` now catch those three.

**Attacked** again at e13a727. Each of those three mistakes was planted, and one of those two tests caught it. With real processes, the head of a rebuild that followed an undone recovery was refused in three runs of three.
In two of them its `Surveyed` had been moved two minutes ahead, in place of a wrong clock.

**Still open** as the cost above: the record of a node that wakes before the first bid keeps the rest from starting.
`TestNodesStartAfterARebuildThoughOneOfAnEpochThatLeftNoTraceHasWoken` in internal/storage/archive is marked.
