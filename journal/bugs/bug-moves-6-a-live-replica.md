# moves-6: A node at a live replica of the store is let in, and takes over there

**Found by** an independent test of [X10](bug-known-X10-an-exact-clone.md)'s fix, with real processes.

**How it shows.** A store is replicated one way, with names and times. A node starts at the replica, and is admitted. When the replication falls behind by a lease, it takes over there, and two clients win one compare-and-set.

**Cause.** The node tests that the leader's puts reach its endpoint, and not that its own reach the leader.

**Fix.** The test runs the other way. The node writes its endpoint to `identity/<cluster>/applicants`, and only a running node that reads it there adds it to the identity.
A node whose disk may be [needed](bug-moves-7-a-node-waits-while-it-is-needed.md) still admits itself, but not while the head moves, nor after a leader has passed it over for a lease.

**Weighed.** A greeting to the leader shows the same. But the node would have to publish its record first, which at a clone or in a recovery counts as a node that runs.

**Cost.** The leader makes one more get in each third of a lease. Under a leader of an earlier release [the old test applies](bug-copies-holes-in-the-fixes-of-copies-and-keys.md). A crashed node at a new endpoint waits half a lease.

**Left,** as cases of X10. A store that is replicated both ways shows each side's puts to the other, just as one store does. And a crashed node, with its disk, cannot tell a replica that has fallen behind from its own store after a crash of all nodes.

**Tests.** `TestANodeIsNotAdmittedAtAReplicaThatIsKeptUpToDate` in internal/storage/archive/identity, which was marked, and `TestANodeJoinsByAnotherNameOfTheStoreAndNotAtAReplicaOfIt` in test/recovery.
