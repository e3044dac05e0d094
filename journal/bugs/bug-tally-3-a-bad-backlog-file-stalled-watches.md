# tally-3: One bad file in the leader's backlog left watches silent

**Found by** an independent check of the core. In an outage, two bytes of one file went bad. A watch at the leader got 34 of 200 events and no error, a follower that had been cut off stayed behind, and `/readyz` did not name the damage.

**Cause.** Readers tried again, since other nodes have those entries. But nobody asked them.

**Fix.** The node remembers the file, and names it as trouble. Each second it asks the others for the records, by the call that lends them to a guest, and [makes the file anew from them](bug-wears-2-a-watch-ends-though-others-have-its-events.md). After five failures the watches that need the file end with the reason, and the node goes on trying.

Calling it damage for every reader was turned down: a restore or a snapshot would take those entries for lost.

**Left.** A follower that needs a file which cannot be mended waits for the bucket, and [sends its watchers away](bug-tally-4-a-stalled-follower-kept-its-watchers.md). A leader that hands over for such a file still blames the bucket.
That now takes damage to the same entries on every node that has them. The follower could then be given only the state, and would have a hole in its backlog, with which it must not vote. That was not built.

**Tests.** `TestAWatchIsServedInAnOutageThoughAFileOfItsNodesBacklogIsDamaged` and `TestAWatchEndsIfNoNodeCanMendTheBacklog` in test/recovery.
`TestAFollowerCatchesUpInAnOutageThoughNoNodeCanMendTheBacklog` in test/recovery shows what is left, and is marked as expected to fail.
