# F23. npm's watcher got events twice after it had resumed at a node that was behind

**Found** by a tester of [F16](bug-F16-created-ahead-of-its-replay.md)'s fix. npm's etcd3 had had revisions 2 to 4, and resumed from 5 at a follower that was at 1. After one more break it got 2 to 4 again.

**The cause.** That client resumes after the revision in any header, and `created` had the node's. By reading etcd does the same.

**The fix.** A node syncs before it creates a watch from beyond its next revision. If it cannot, it ends the stream with `Unavailable`, and the client resumes elsewhere. A watch that package `failover` restores
does not wait, since its caller sees no second `created`. `TestANodeThatIsBehindDoesNotTakeAResumedWatcherBack` in internal/etcdapi failed before.

The case as it was first run can no longer finish, since it heals the follower only after `created`. With the follower healed after 2 s or 10 s, npm got each event once.

**Its cost.** Such a watch takes a round trip to the leader. While there is none it holds up its stream's later requests, and ends that stream every 7 s, with its other watches.

**Still open.** A read-only node cannot sync, and a sync does not reach a revision of the future. `TestAReadOnlyNodeThatIsBehindDoesNotTakeAResumedWatcherBack` shows the first.
**Turned down:** the revision before the start in the header, which the cluster may not have reached; and holding `created` until the node gets there, which blocks etcd's Go client for as long, with all its later watches.

**Attacked** by a tester, with a watch of a future revision beside a quiet one and a busy one, on real nodes that were cut off from each other and the bucket, or halted. Nothing spun: etcd's client opened 7 streams in 43 s.
The proxy and package `client` lost no watch, nor did etcd's client at a read-only node. But the cost can be a watch: when its stream was ended, etcd's client resumed the quiet one from a compacted revision, and was told so,
3 times of 3. That watch lived through the outage before this fix, and does without the future one.
