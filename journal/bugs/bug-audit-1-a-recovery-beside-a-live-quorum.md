# audit-1: After one disk was put back, a recovery did not wait for a live quorum

**Found by** an independent check of the promises, with real processes. 13136ef0 did the same.

**How it showed.** Of five voters, the leader and two more were cut off from the bucket and went on, and a fourth died. The operator started the leader's name elsewhere, from a snapshot of its disk.
`cairn recover` gave up the other three at once. The same compare-and-set then succeeded on both sides.

**Cause.** The wait for the outage lease counted only the nodes that had saved no log. A log that a later process saved was taken to show that the voter had stopped.

**Fix.** Once any node is given up, a node counts as stopped only if the voter's own process has sealed its log or, with a lost head, has left.
At first a halt counted too. An independent test (touch-4) showed that a process on a snapshot halts as well, and again got two winners.

**Cost.** A restart looks the same as a start from a snapshot. So a recovery that gives up one node of three now waits too if another has restarted or the head is lost, unless it has `--assume-stopped`.

**Left.** If no node is given up, nothing waits. To be wrong about that, a whole quorum must have been started from snapshots while it still ran.

**Test.** `TestALogThatALaterProcessSavedDoesNotShowThatTheVoterHasStopped` in internal/tool/recovery.
