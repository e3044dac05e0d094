# stops-2: A bucket that fell silent held up a node's exit for two minutes

**Found by** an independent test of [the fix of stops-1](bug-stops-1-a-large-nodes-stop-failed.md).

**How it showed.** A node had left the cluster, and was reading the bucket to be sure of it. The bucket stopped answering, and the node gave up only after two minutes.

**Cause.** That read has no deadline, since a large store takes long. Each request has eight attempts, which were counted for errors that come at once. A stall takes 15 s.

**Fix.** In that read, a request ends at its second stall. The node exits with 1, and says that its disk must be kept. With real processes that came 30 s after the silence began.

**Weighed.** A deadline would fail a slow link that works. To end at the first stall would fail a stop for one dead connection.

**Cost.** If the bucket comes back after 30 s to two minutes, the node has exited with 1, where it would have exited with 0.

**Tests.** `TestAStoppingNodeSoonGivesUpOnASilentBucketAndSaysSo` in internal/node failed before. `TestAStoppingNodeReadsOnAfterOneStallOfEachRequest` guards the other side.
