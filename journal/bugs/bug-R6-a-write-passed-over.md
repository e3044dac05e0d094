# R6: A write that waits for a value can starve

**It showed** as "no progress" in seeds 7003177 and 7025862 of the simulation, about one seed in 27,000. A client would get `request timed out`.

**Causes.** While the line of writes that wait for loads was full, the leader forgot whichever came, however old. And it dropped a write three seconds after it
arrived, with the values already loaded for it, so one that needed a second slow load began from nothing each time.

**Fix.** The line is in order of age, and the youngest are forgotten. A repeat takes over its earlier copy's place and values. Once the oldest has waited 1.5 s the line is
served from both ends by turns, as the leader's other line is: oldest first alone would load only for clients that are about to give up.

**A third cause** showed in 50,000 fresh seeds, as seed 8234346. A write compared four busy keys, and the newer values that are kept for all parked writes had room for one. So after each load it
needed another. The oldest write that has waited three seconds now has room of its own for those. `TestAWriteThatNeedsMoreOfBusyKeysThanAWindowIsNotPutOffForEver` shows it.

**Tests.** `TestAWriteThatNeedsOneSlowLoadAfterAnotherIsAnswered` and `TestAWriteThatHasWaitedLongestForItsValueIsNotPassedOverForEver` in `test/sim` are the original
reproductions, and fail without the fix. Both seeds pass. Two planted mistakes were reworded for the new code, and two were added.

In 50,000 more seeds no write starved. One, 8313724, failed the check of memory, as it did before this fix: `memoryNeeded` allows nothing for the values
of parked writes, which were far within their own bound of `WindowBytes`. That check is unchanged.

**Cost.** A map entry for each write that waits, and for one of them a second copy of the values that it needs, 64 MiB at most.

**Attacked.** Seed 8313724 failed with "out of memory", as it did before this fix. The simulation's model was wrong: 14 writes whose values had been loaded waited for a full backlog, with 62 KB of
a window of 16 MiB, for which the model allowed nothing. The check now leaves out what only such writes hold, only while the backlog is full, and one window at most. Every other byte counts as before.
