# O13: A stop before joining exits 0, though the cluster needs that disk

**It showed** after a crash, when nodes that waited for the bucket were sent SIGTERM. Each exited with status 0, which says that the bucket alone is enough.

**Cause.** Any failure to start was dropped if a signal had come.

**Fix.** If the data directory has been in a cluster, the node takes one last look at the head. Unless that shows that it is no voter, it exits with an error.

**Test.** `TestAStopBeforeJoiningIsNotCleanIfTheClusterMayNeedTheDisk` in `test/e2e`. The original reproduction passes.

**Cost.** Such a stop may take 5 s longer. While the bucket is down, a node that had left cleanly gives the error too, since it cannot tell.

**Attacked.** One hole, now fixed: a failure before the log was open, as after ten seconds of waiting for the peer port, was still dropped if a signal had come (`TestAStopIsNotCleanIfTheNodeCouldNotEvenReadItsLog`).
