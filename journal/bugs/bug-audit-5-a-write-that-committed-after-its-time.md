# audit-5: `--time` takes a write that committed only after that time

**Found by** an independent check of the promises, with real processes. 13136ef0 has it too.

**How it shows.** A deletion is in flight as writes stop, and commits when they go on. Reads show the key meanwhile, but a restore or an undo to such a time lacks it. `--revision` is not affected.

**Cause.** An entry is stamped when it is made. Nothing that is stored says when it committed.

**Two runs that look alike.** In one, a follower acknowledges the deletion just before writes stop. In the other it does so only afterwards. Every chunk and head is the same, and the first run's restore must have the deletion.

**Weighed, and not built.** To refuse each time that falls in a pause of the writes: that is any time in a crash or an outage, which is when a restore is wanted. The runs differ only in the leader's memory,
so a fix must store how far it had committed when it stalled. That changes the format, and does nothing if the leader dies.

**Test.** `TestARestoreToATimeLeavesOutAWriteThatCommittedOnlyLater` in test/recovery, which is marked and needs `-known`.

**Fixed** in format 12: see [930](../930-what-a-time-means.md). Each entry now says how long the latest commit took, and the head says it for the last. If the leader died meanwhile, the time is refused. Its test is no longer marked.
