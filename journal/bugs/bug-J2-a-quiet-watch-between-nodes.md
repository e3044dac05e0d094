# J2: A quiet watch that is between nodes at a compaction

**How it showed.** A watch through the proxy or package `client` loses its node. Before it has reached the next, a compaction passes its last checkpoint, which may be 30 s old.
It was told of the compaction though none of its keys had changed. Its caller lists again, and misses nothing.

**Cause.** The next node was asked for a start that is compacted, and could not tell that from a new watch, which it must refuse.

**The first fix.** The request says that the watch was running. A node keeps its newest records whether or not they are compacted, so it looks there. If it has every record from the watch's
start to the compaction, and none changed a key of the watch, the watch starts at the compaction. In any other case it ends as before. Those records end at a jump, so no watch crosses a recovery.
The keys are sorted once for each compaction, and only if a watch asks: 50,000 watches that each read 90,000 records would cost more than their lists.

**Turned down.**

- Comparing the keys at the compaction's revision with what the watch has had cannot see a key that came and went. It would turn a needless error into a missed event.
- More checkpoints narrow the window and do not close it. [C1](bug-C1-no-checkpoint-on-streams-that-keep-breaking.md) and [W9](bug-W9-no-checkpoint-after-a-compaction.md) have closed its widest cases.
- Reading compacted chunks from the bucket, or trimming the index late. History, the replay and the deletion of chunks all take the compaction for their limit, and a mistake there is a missed event.

**Tests.** In internal/failover, `TestAQuietWatchSurvivesABreakAndThenACompaction`, which failed before. Those named `TestAWatchBetweenNodes...` demand the error wherever an event was taken, or may have been.

**Cost.** A new field in [the request](../../docs/reference/formats/client.md#streams-that-can-be-resumed). For a minute after such a move, up to 32 MiB, or an eighth of what the node keeps of recent records.

**Attacked** by a tester of the fix, who found no way to miss an event. Two tests with models of their own are kept: `TestACompactionIsSkippedOnlyIfItTookNoChangeAndNoJump` in internal/storage/history, and
`TestAWatchBetweenNodesGetsEveryEventOrIsToldOfTheCompaction` in internal/failover. On three real nodes, 600 watches went through 236 compactions, 10 kills and 5 pauses in 100 s, by way of a proxy, package `client`
or both. 34 were told of a compaction, rightly or not. None had a gap otherwise, and no id was skipped.

## The second fix

A node that had just restored, or had little memory, lacked those records, and ended the watch. But the bucket keeps compacted history for the restore period, and its indexes list the keys without their values.

**Fix.** Such a watch is created at once, and then waits in a list. History reads the changed keys once for all that have gathered, from memory and from the bucket's indexes, and sifts them 2 MiB at a time. That replaces the sorted
summary, so no budget limits how far it looks. A watch goes on only if every revision from its start through the compaction showed a change, and none before the compaction was to its keys. So a jump or a gap ends it.
No compacted event is delivered, and replay and the deletion of chunks keep their limits, which was the objection above. Watches that need only memory have a list of their own, and do not wait for the bucket.

**Tests.** `TestAQuietWatchSurvivesACompactionThoughItsNextNodeHasJustRestored` failed before. Its rig now puts the records in the bucket before it forgets them, as is so after any restore. The model in
`TestACompactionIsSkippedOnlyIfItTookNoChangeAndNoJump` now also demands that a watch which missed nothing goes on. Those named `...FromAnotherNode...` in internal/watch have a bucket that fails, has lost the chunk or has deleted it, and 6 MB of keys.

**Cost.** Such a watch waits for a read of the bucket's indexes, and through an outage, as a replay does. Its stream gets no checkpoint meanwhile. This was not measured with 50,000 watchers.

**What no fix can do.** If the bucket has deleted or lost that stretch, nothing tells whether a key came and went, and the error is the only safe answer. It is also given to a watch that is over four million revisions before the compaction.

**Attacked** again, on three real nodes, through 273 compactions, kills, wipes, pauses, cuts and outages of the bucket. About 130,000 watches were marked as running by hand, and 7,000 went by way of a proxy or package `client`.
None missed an event, and none crossed the jump of three recoveries. But a quiet watch that has skipped one compaction is replayed from there, and a second that lands meanwhile still ends it.
With the second aimed at their arrival, that befell about 1% of them, and 0.7% before this fix. A second reader found the changed tests justified: the case of a node
with no records at all, which the rig had, is now in internal/watch.
