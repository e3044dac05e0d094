# F93: A quiet watch that had just skipped one compaction was ended by the next

**Found by** a tester of the fixes, with real processes.

**How it showed.** A running watch came from another node, and [was moved up to a compaction](bug-J2-a-quiet-watch-between-nodes.md). A second compaction, aimed at that moment, ended 540 of 58,320 such watches,
though none of their keys had changed. They were told, and missed nothing. That breaks promise 57.

**Cause.** The watch went to replay from the first compaction, and replay ends whatever a compaction has passed.

**Fix.** It first moves on to its next change, by the index, as a new watch does. With that, the tester's run ended 0 of 56,520. A second run, on a machine that was far short of CPU, ended 29 of 78,480, so the window is narrower and not closed.

**Test.** `TestAQuietWatcherThatHasSkippedACompactionIsOutOfReachOfTheNext` in internal/watch.

**Cost.** A look at up to 32 keys for each such watch.

**Still open.** A watch that goes to replay, and is still there when the next compaction lands, is told of it. Why those 29 were behind was not traced. To close that, replay would have to hand a running watch back to be looked up again,
which was not tried. `TestAQuietWatcherOutlivesACompactionThatComesJustAsItIsPlaced` is marked.

**Attacked** at e1b317d, with real processes. On a busy machine the aimed run ended 5 of 71,640 watches. A checked run with 81 compactions, kills, wiped disks, pauses, cuts and outages of the bucket had about 44,000 watches.
None missed a change in silence, and one was told needlessly.
