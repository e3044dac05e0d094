# doors-1: watches behind a proxy fell silent without end

**Found by** an independent test of the clients and connectors, with real processes and default settings. [The fix of E7](bug-clients-E7-a-fragmented-watch-hangs.md) caused it.

**How it showed.** 150 stock clients watched a prefix of 20 MB that was deleted at one revision, and canceled that watch half a second later. About 95 never heard from their other watch again. A compaction did the same.

**Cause.** A stream that was shed pays ahead, and kept that payment past other responses. It ended after a minute only if yet another response came. So quiet streams held all the memory for responses that would never come.

**Fix.** Any response gives the payment back again, as in 13136ef0. For E7, a stream only remembers the amount for a minute, and takes it all at once when the next response is announced, which is then on its way.
If no response comes at all, a timer gives the payment back after a minute. The finder's script passes with the cancellation, with the compaction, and at 64 MiB.

**Cost.** A stream whose large response is overtaken can lose its room, and be shed again. Forty such streams with 12 MiB each, at a proxy of 16 MiB, took 11.5 s where they had taken 8 to 10.

**Test.** `TestStreamsGoOnThoughTheResponsesThatTheyWaitedForNeverCome` in internal/server/proxy failed before. No test waits for the timer.
