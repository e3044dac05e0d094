# wears-2: a watch ends as damaged, though two other nodes have its events

**Still open.** The fix of [tally-3](bug-tally-3-a-bad-backlog-file-stalled-watches.md) caused it, and stays. On 13136ef0 the watch waits in silence, and gets all its events once the bucket is back.

**Found** by an independent test of the fixes, with real processes. A follower got a new disk shortly before an outage. Keys were overwritten, and two bytes of a file of its backlog went bad. Both other nodes were sound.
`etcdctl watch`, even with all three endpoints, got 12 of 150 events, and exited with "it could not be mended from another node". That happened in three runs of three, and not without the damage.

**Cause,** from reading the code. `RepackChunk` must give the very same chunk. But the follower's cache was cold, so the others' records have previous values that its file lacked. After five tries `readBucket` makes that a `DamageError`, which is final for clients.

**Left to try.** No fix has been tried. The stream could end with `Unavailable`, so that clients resume elsewhere. Or any records that chain from the chunk's start to its end could mend it.

**Test.** `TestAWatchOutlivesDamageToTheBacklogOfAFollowerWithANewDisk` in test/recovery is marked as expected to fail, and needs `-known`.
Its client knows only that follower, so a fix that sends it elsewhere must give it the others too.
