# J2: A quiet watch that is between nodes at a compaction (open)

**How it shows.** A watch through the proxy or package `client` loses its node. Before it has reached the next, a compaction passes its last checkpoint, which may be 30 s old.
It is told of the compaction though none of its keys had changed. Its caller lists again, and misses nothing.

**Cause.** The next node is asked for a start that is compacted, and must refuse that.

**What was considered.** No fix was written.

- Comparing the keys at the compaction's revision with what the watch has had cannot see a key that came and went. It would turn a needless error into a missed event.
- More checkpoints narrow the window and do not close it. [C1](bug-C1-no-checkpoint-on-streams-that-keep-breaking.md) and [W9](bug-W9-no-checkpoint-after-a-compaction.md) have closed its widest cases.
- The bucket keeps compacted chunks for a while, so a resumed watch could be replayed from those. That is the fix to try. History, the replay and the deletion of chunks all take the compaction for their limit now.

**Test.** `TestAQuietWatchSurvivesABreakAndThenACompaction` in internal/failover, marked as expected to fail.
