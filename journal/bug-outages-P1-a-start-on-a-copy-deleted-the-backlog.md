# outages-P1: A start with the `--bucket` of a copy deleted the backlog

**Found by** an independent test of outages. Nodes with a backlog were started once on an adopted copy that had got further. All 300 confirmed writes of the outage were gone from every disk.

**Cause.** A start set the backlog aside only after a recovery. Otherwise it deleted every chunk that ended at or before the head's tip, by index. If the copy's tip lay inside the backlog, the rest was taken for committed there.

**Fix.** A start looks for the end of the shorter of the two in the longer, by checksum (`displacesBacklog`). If another entry is there and no recovery explains it, the node refuses and changes nothing.
If nothing can be shown, as when the history has been dropped, the backlog is set aside with the log. That holds for a log with no entries too.

**Cost.** One more read of a chunk at a start with a backlog under another leader. A node that was away with a backlog for longer than the bucket keeps history sets it aside on the right bucket too, and it takes room until it is deleted.

**Left.** A running node still trims by index. It has checked each head against the one before, so it would take an endpoint that begins to lead to a copy while the node runs.
To prove the backlog at each change of leader would save it, but not the log, which the protocol drops meanwhile. The node would have to check the identity before it takes in such a head.
`TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed` is marked.

**Test.** `TestAStartGivesUpOnlyABacklogThatTheBucketIsShownToHold` in internal/node.
