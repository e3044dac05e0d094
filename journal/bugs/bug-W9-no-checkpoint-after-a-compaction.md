# W9: no checkpoint followed a compaction until the next write

**How it showed.** On an idle cluster, a watch that had missed nothing was told of a compaction when its node died three seconds after one.

**Cause.** `History.Publish` woke the hub only for an entry that changes keys. So the client had no checkpoint from which to resume.

**Fix.** It also wakes the hub when the compaction moves.

**Test.** `TestACheckpointFollowsACompactionThoughNothingIsWritten`, in internal/watch. The original case, with real processes, passes.

**Cost.** None.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
