# F55: An undone rebuild's head passes if the command's clock was ahead (open)

**Found by** a tester of [F6](bug-F6-a-recovery-that-was-undone.md)'s third fix, with real processes. Cairn's code was unchanged, but Go's `time.Now` was built to add an offset, since there was one machine.

**How it shows.** The head was lost, and rebuilt by a command whose clock was two minutes ahead of the nodes'. The old head was put back, and the cluster took over from it and confirmed 70 more keys.
Then the rebuilt head was put back. Every node went on from it, and 30 of 100 keys were left, in two runs of two. With right clocks the nodes halted, and a recovery kept all 100.
So they did with the wrong clock at 060a9d0, just before that fix. It breaks promise 45, since clocks may show any time.

**Cause.** `Mark.Check` knows such a head by a mark that was written after `Surveyed`. The fix put that in place of the epoch, which had caught this case. By reading, a record from a leader whose clock was ahead raises `Surveyed` too.

**Why it is open.** It was found too late, and no fix was tried. Either kind of evidence could count, and both only until a node has bid on that head. A node of an epoch that the rebuild knew nothing of would then halt until that bid.
A leader that slept through the rebuild, with a clock that is behind, would still leave no evidence.

**Test.** `TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughTheCommandsClockWasAhead` in internal/archive, marked.
