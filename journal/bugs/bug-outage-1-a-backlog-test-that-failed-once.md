# outage-1: `TestABacklogOnTheDisksSurvivesItsLeader` failed once

**Not reproduced.** Seen once on a busy machine, in the variant that kills all nodes. We did not have its logs.

**What was run.** Both variants passed twelve times of twelve, on four cores that also compiled and ran the simulation. That was with [B4](bug-replication-B4-a-pause-early-in-an-outage.md)'s fix, and shows no fix.

**Possible causes,** by reading. The test pauses one follower in the outage, so it needs the leader and the other one to have kept their places.
A stall of the leader just as the outage begins would be [K1](bug-K1-a-hiccup-in-an-outage.md), which is open. A stall of that follower in its first seconds would have been B4.
