# outages-P1: A start with the `--bucket` of a copy deleted the backlog

**Found by** an independent test of outages. Nodes with a backlog were started once on an adopted copy that had got further. All 300 confirmed writes of the outage were gone from every disk.

**Cause.** A start set the backlog aside only after a recovery. Otherwise it deleted every chunk that ended at or before the head's tip, by index. If the copy's tip lay inside the backlog, the rest was taken for committed there.

**Fix.** A start looks for the end of the shorter of the two in the longer, by checksum (`displacesBacklog`). If another entry is there and no recovery explains it, the node refuses and changes nothing.
If nothing can be shown, as when the history has been dropped, the backlog is set aside with the log. That holds for a log with no entries too.

**Cost.** One more read of a chunk at a start with a backlog under another leader. A node that was away with a backlog for longer than the bucket keeps history sets it aside on the right bucket too, and it takes room until it is deleted.

**A running node** lost its backlog and log too, if its endpoint began to lead to such a copy. That was known from reading, and then shown with real processes.
To prove the backlog before each trim would have saved it, but not the log, which the protocol drops meanwhile. To start over would have made a node that had halted join a second branch.
So the head is kept from the protocol. If its holder is a process that this node has not met, the node reads the identity, and looks for its own last commit in that history. If either differs it halts, and goes on when its bucket is back.
A peer whose record has another identity is turned away, since a leader sends heads too.

**Cost of that.** One more get, and perhaps a chunk, for a node that learns of a takeover from the bucket alone. A node that runs while its own bucket is adopted anew halts until it is restarted.

**Left.** An exact clone that has been let in ([X10](bug-known-X10-an-exact-clone.md)) has the same identity. It is not told if it has dropped that history, or if its leader reaches the node before the node has read its head.

**Tests.** `TestAStartGivesUpOnlyABacklogThatTheBucketIsShownToHold` in internal/node, and `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed` in test/recovery.
The second was a marked unit test that handed the head to the node from inside. It now has real processes, and loses confirmed writes without the fix.

The script that first showed it passes once its `cairn adopt` is given `--assume-no-original`.
