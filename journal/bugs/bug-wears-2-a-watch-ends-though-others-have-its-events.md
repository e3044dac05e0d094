# wears-2: a watch ended as damaged, though two other nodes had its events

The fix of [tally-3](bug-tally-3-a-bad-backlog-file-stalled-watches.md) caused it, and stays. On 13136ef0 the watch waits in silence, and gets all its events once the bucket is back.

**Found** by an independent test of the fixes, with real processes. A follower got a new disk shortly before an outage. Keys were overwritten, and two bytes of a file of its backlog went bad. Both other nodes were sound.
`etcdctl watch`, even with all three endpoints, got 12 of 150 events, and exited with "it could not be mended from another node". That happened in three runs of three, and not without the damage.

**Cause.** The others' records had to give the very same chunk. But the follower's cache was cold, so the others' records have previous values that its file lacked. After five tries `readBucket` made that a `DamageError`, which is final for clients.

**Fix.** Any records that lead from the chunk's start to its end mend it. A chunk's name says which previous values it lacks, so the new file is written over the old and then renamed.
The replica goes on using the old name, which the spill translates.

**Weighed.** To end the stream with `Unavailable`, so that clients resume elsewhere: a client that knows one node, or damage that no node can mend, would loop in silence again.

**Cost.** If no other node has the previous values, the mended file lacks them, and a watch that asks for them may wait for the bucket.

**Tests.** `TestAWatchOutlivesDamageToTheBacklogOfAFollowerWithANewDisk` in test/recovery, and `TestABacklogIsMendedFromRecordsWithOtherPreviousValues` in internal/storage/archive.
