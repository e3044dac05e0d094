# F93: A quiet watch that had just skipped one compaction was ended by the next

**Found by** a tester of the fixes, with real processes.

**How it showed.** A running watch came from another node, and [was moved up to a compaction](bug-J2-a-quiet-watch-between-nodes.md). A second compaction, aimed at that moment, ended 540 of 58,320 such watches,
though none of their keys had changed. They were told, and missed nothing. That breaks promise 57.

**Cause.** The watch went to replay from the first compaction, and replay ends whatever a compaction has passed.

**Fix.** It first moves on to its next change, by the index, as a new watch does. With that, the tester's run ended 0 of 56,520.

**Test.** `TestAQuietWatcherThatHasSkippedACompactionIsOutOfReachOfTheNext` in internal/watch.

**Cost.** A look at up to 32 keys for each such watch.

**Not covered,** by reading: a watch of more keys than that, or a node that has yet to build its index. It is in replay, and is told of a compaction that overtakes it there, like any other.
