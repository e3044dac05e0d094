# disks-1: `cairn recover` took a saved log for all that its node held, though the node had fetched more

**Found by** an independent test of the fixes for the disks. A voter saved its sealed log, and then fetched part of a backlog for a takeover that failed. A recovery dropped 200 confirmed writes on that running node.

**Cause.** A node takes committed entries whatever it has sealed, but saved its log once for each head.

**Fix.** It saves again once its log has grown and then stood still. Its record says at once how far its disk reaches, and a recovery does not count a log that falls short of that.
A sealed log also names the process that saved it, and counts only while the record is that process's: a later one has sealed nothing.

**Cost.** Each further save uploads the backlog again. A saved log has the optional field `by`.

**Tests.** `TestANodeSavesItsLogAgainOnceItHasFetchedABacklog` in test/sim, with a planted mistake, and a case of `TestARecoveryNamesEveryNodeThatHasSavedNoCurrentLog` in internal/tool/recovery.
