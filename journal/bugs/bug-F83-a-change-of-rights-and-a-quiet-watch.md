Replaced by [425](../425-a-watch-goes-by-its-rights.md).

# F83: A change of rights ended quiet watches of package `client` and the proxy as compacted

**Found by** a tester of the clients, with real processes.

**How it showed.** After `auth enable`, a revocation of another watch's right, or a password that was set again, a watch that had missed nothing ended with the compaction error. That breaks promise 57.

**Cause.** A stream that cannot go on with its token ends, so that etcd's client signs in and resumes it. That client is not shown checkpoints, and so resumed from each watch's last event.

**Fix.** Before a stream ends in a way that its caller will resume, each watch that a checkpoint has moved gets a progress notice. To cancel only the watch at fault would not do: [clients overlook that](bug-F82-a-refusal-stopped-the-other-watches.md).

**Test.** `TestAQuietWatchOutlivesAChangeOfRightsThoughItsLastEventIsCompacted` in internal/server/proxy.

**Cost.** A watch can get a notice that it did not ask for.

**Still open.** A stock client that talks to a node itself has no checkpoints. It resumes from its last event or notice, as after any broken stream, and is told if that is compacted. So is any watch if a compaction comes just as its caller resumes it.
A node could send such notices too, but only once every event before them is out, and it must end the stream at once so that none gets out after a revocation. That was not built.
`TestAStockClientsQuietWatchOutlivesAChangeOfRightsAtANodeToo` is marked.

**Attacked** at f85151f, with real processes. Four runs had 198 revocations under writes and compactions, some with new passwords, nodes that were killed or paused, or readers that paused.
Go's watchers got a million events and 8,500 such notices. No notice ran ahead of an event, no event was skipped, and none got out after its right had gone. Quiet watches ended as compacted only for stock clients at a node.
The end of a stream [after a refusal of npm's](bug-F82-a-refusal-stopped-the-other-watches.md) sends no notices.
