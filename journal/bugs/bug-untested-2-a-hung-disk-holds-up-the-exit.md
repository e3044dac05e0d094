# untested-2: A node whose disk hangs leaves the cluster, but does not exit (open)

**Found by** a tester, as a lead: SIGTERM with a hung disk took over 45 s.

**How it showed.** With real processes, a follower's file system was frozen. It left the cluster 0.7 s after SIGTERM, and had not exited after 50 s.

**Cause.** By reading, the node then waits for its tasks and closes its log, and both wait for the disk.

**Weighed, and not built.** The process could exit without them after a few seconds. But Linux ends no process while one of its threads waits for a frozen file system, even for SIGKILL.
It could help on a network volume whose waits can be killed, and is left to try there. An embedded node must wait in any case, since `Close` releases the data directory.

**Test.** `TestANodeWhoseDiskHangsExitsOnceItHasLeft` in test/e2e is marked, and takes `-known` and the right to mount.
