# drills-2: An empty node that replaced a lost voter was shut out at a new endpoint

**Found by** an independent test of the operator's tools, with real processes. After a crash of all, it waited for a leader to show it its endpoint, and the two others waited for its answer before either could lead.

**Cause.** Only a leader's put admitted a node without a disk.

**Fix.** [Any running node admits it](bug-moves-6-a-live-replica.md), and one that has no leader looks for it in each third of a lease.

**Weighed.** To admit every node whose name is a voter's. A drill on a clone uses those very names.

**Cost.** That many gets while there is no leader.

**Test.** `TestAnEmptyNodeAtANewEndpointReplacesALostVoterAfterACrashOfAll` in test/recovery.
