# F25. A client wrote to the cluster that `SetEndpoints` had taken it away from

**Found** by a tester of [F14](bug-F14-stranded-by-a-sync.md)'s fix, which caused it. A program pointed package `client` at a recovered copy that was still starting. The original was up, and confirmed the next put.
The client then followed the recovery, where that put was missing.

**The cause.** Former addresses were tried whenever no present one worked, whoever had removed them.

**The fix.** A sync keeps the node that answered it. So a pool forgets all former addresses when it gets a new list in which it has no node that works.
`TestAClientThatIsMovedAwayFromAllItsNodesDoesNotTurnBack` in ./client failed before.

**Its cost.** F14's fix does not cover a sync that replaces all the addresses at once, as the first does if the nodes advertise others than the client was given.

**Attacked** by a tester. The first case passes. But a sync does not keep the node that answered it if that is a learner, so the fix [stranded a client](bug-F50-a-sync-at-a-learner.md).
