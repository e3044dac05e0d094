# R6: A write that waits for a value can starve

**It showed** as "no progress" in seeds 7003177 and 7025862 of the simulation, about one seed in 27,000. A client would get `request timed out`.

**Causes.** While the line of writes that wait for loads was full, the leader forgot whichever came, however old. And it dropped a write three seconds after it
arrived, with the values already loaded for it, so one that needed a second slow load began from nothing each time.

**Fix.** The line is in order of age, and the youngest are forgotten. A repeat takes over its earlier copy's place and values. Once the oldest has waited 1.5 s the line is
served from both ends by turns, as the leader's other line is: oldest first alone would load only for clients that are about to give up.

**Tests.** `TestAWriteThatNeedsOneSlowLoadAfterAnotherIsAnswered` and `TestAWriteThatHasWaitedLongestForItsValueIsNotPassedOverForEver` in `test/sim` are the original
reproductions, and fail without the fix. Both seeds pass. The planted mistake of an unbounded line was reworded for the new code, and one was added.

**Cost.** A map entry for each write that waits.
