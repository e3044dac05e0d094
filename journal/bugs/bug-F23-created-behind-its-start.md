# F23. npm's watcher got events twice after it had resumed at a node that was behind

**Found** by a tester of [F16](bug-F16-created-ahead-of-its-replay.md)'s fix. npm's etcd3 had had revisions 2 to 4, and resumed from 5 at a follower that was at 1. After one more break it got 2 to 4 again.

**The cause.** That client resumes after the revision in any header, and `created` had the node's. By reading etcd does the same.

**The fix.** `created` always has the revision before the watch's start, wherever the node or the cluster has got to. Since F16 that header had been the watch's position for a start in the past. Now it is for any start,
so no node needs to know whether it is behind, and none waits.

**Tests.** In internal/server/etcdapi, `TestANodeThatIsBehindDoesNotTakeAResumedWatcherBack`, `TestAReadOnlyNodeThatIsBehindDoesNotTakeAResumedWatcherBack` and `TestAQuietWatchOutlastsAnOutageBesideAWatchOfTheFuture`.
All three fail with the first fix. The first had required that fix's sync, and now requires the header. The differential test and F16's now require exactly this revision for a start in the future too.
npm's etcd3 itself, with a watch of a future revision whose connection was broken, got events from before its start with the first fix, and none with this one.

**Its cost.** A watch of the future is told a revision that does not exist yet, where etcd tells the present. It is only the client's own start, less one. etcd's gRPC proxy likewise puts a watch's start in the
`created` that it makes up. A program must not take that header for the store's revision. Package `failover` does not: its streams are told the present.

**The first fix, now undone.** A node synced before it created a watch from beyond its next revision, and if it could not, ended the stream with `Unavailable`. That left the bug at a read-only node, which cannot sync, and for
a watch of the future. And a tester found that it could cost a watch. In an outage, a watch of the future ended its stream every 7 s, so etcd's client resumed a quiet one beside it from a compacted revision,
and was told so, 3 times of 3.

**Turned down.** Any header that is true of the store takes such a client back if its start is in the future. Holding `created` until the node gets there blocks etcd's Go client for as long, with all its later
watches, and for ever if it meant to make those writes itself.

**Attacked** with real processes. 600 of npm's watches, from the past, the present and the future, went through over 500 broken connections to nodes, a read-only node and a proxy. Each got exactly its events.
With no break, so did watches of the future by `etcdctl` and both Python clients. A second reader found the differential test and F16's as strict as before, since each still demands one exact revision.
The first test above no longer tries a resumable stream, whose header package `failover` now sets.
