# Entries that only the head had

**The problem.** `TestTheSurvivorsBacklogIsKeptAndLongerOnesNeverComeBack` failed once, on a machine with a busy disk. `cairn recover` kept revision 1 of 83, and said so.

The first node had confirmed two entries inside the head, as it does without voters. Two more nodes restored from that head, so their logs began after those entries.
The leader named them as voters, and the bucket failed before it had uploaded the two inline chunks. Then the head and the first node were lost.
The survivor had 81 confirmed writes, and nothing that led to them. The design says that a disk keeps the entries of inline chunks. That was true only of a disk that had logged them,
and only until a backlog pushed them out of the log.

**Options.**

| | closes | costs |
|---|---|---|
| A. The leader uploads its inline chunks before it names voters, and cuts no more meanwhile | every case with voters | a second put for each write while voters join, and a later first vote |
| B. A node writes the head's inline chunks to a file when it restores from them, or sees them beside voters | those cases, and a lone node on a new disk | one synced file of at most 170 KB, seldom |

A was built first, since the case cannot arise in it. It is in the history, with an invariant for the simulation. That invariant failed 670 ms into the first story on the old code, so nearly every new cluster passed through the window.
With A three stories failed on their limits of time, by 2% or on one count. All three also fail on the code before it, given `-tellings 60`: A had only moved the dice.
They are `TestAThrottledBucketDelaysATakeoverByUnderASecond` (1.008 s), `TestALeaderThatGaveWayCanBeHandedTheLeaseAgain` (453 ms for 400) and `TestAZoneOutlastsItsInlet`.
So those limits hold for most tellings, and are no bounds. They were not changed.

**The choice** is B. It covers more and leaves the protocol alone, and A could not have landed without first mending those three. Its test is `TestWritesThatANodeRestoredFromInsideTheHeadOutliveIt`.

That test first failed in 3 runs of 8 side by side, with a refusal and no loss: the node had died after writing the file, and before its mark and its log caught up, so its log seemed stale.
A saved log now takes both from the file if that is ahead.

**Also seen.** The survivor took 19 s to save 79 chunks of backlog, one put after another. A backlog of hours would have taken most of an hour. All but the first now go side by side.
