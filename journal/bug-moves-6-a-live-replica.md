# moves-6: A node at a live replica of the store is let in, and takes over there

**Open.** **Found by** an independent test of [X10](bug-known-X10-an-exact-clone.md)'s fix, with real processes.

**How it shows.** A store is replicated one way, with names and times. A node starts at the replica, and is admitted. When the replication falls behind by a lease, it takes over there, and two clients win one compare-and-set.

**Cause.** The node tests that the leader's puts reach its endpoint, and not that its own reach the leader.

**Left to try.** It could wait until the leader has accepted its greeting, which takes a record that the leader has read. That moves the admission from before the node's start into its first contact with a peer, and was not built.
To have the leader look for a request in the bucket would take up to three leases, or a listing every few seconds.

**Test.** `TestANodeIsNotAdmittedAtAReplicaThatIsKeptUpToDate` in internal/storage/archive/identity is marked.
