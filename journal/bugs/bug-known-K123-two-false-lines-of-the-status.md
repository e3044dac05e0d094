# known-K123: The status showed compacted history as there, and a held lease as lapsed

**Found by** following the manual to the letter ([1265](../1265-the-manual-followed-to-the-letter.md)), and a test with a clock that had stepped back.

**History.** After an import or a recovery, the line `history` began at a revision that had been compacted. It showed where a *restore* can begin, which in ordinary use too is before the compaction. So the later of the two would have been wrong as well. The table now gives both, and the page the one for reads. The nodes report `compacted` for that.

**The lease.** The status compared the date in the head with the reader's own clock. A leader now says whether its lease has time left, by its monotonic clock, and that decides. The page used the same comparison to say that the leader could not reach the bucket. With no leader to ask, the table says that it goes by the clocks.

**Tests.** `TestTheTableSaysWhereHistoryIsCompacted` and `TestALeaseIsNotCalledLapsedWhileItsHolderHasTimeLeft`.
