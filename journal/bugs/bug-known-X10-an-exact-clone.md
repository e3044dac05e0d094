# known-X10: Nodes served an exact clone of the store

**Found by** an earlier test of `cairn adopt` ([471](../471-adopting-closes-the-original.md)), and shown again with real processes by an independent recorder.

**How it showed.** A snapshot of the store's disks keeps every name and time. Nodes served it beside the original, and both confirmed a put at one revision.

**Cause.** The identity left out the endpoint, since nodes may reach one bucket by several.

**Fix.** It lists the endpoints, as each SDK has resolved them. A node at another one waits until it sees a leader put the head there, and then adds it.
In a clone nobody leads, so nobody is ever let in. Until the first takeover under an identity any endpoint is added, because `cairn init` may run elsewhere, and a takeover after a crash may need every node.

**Weighed.** A node could write by the new endpoint and read by a listed one. But then whoever writes the bucket chooses where a node sends signed requests. `cairn adopt --from` makes that test with URLs that the operator gives.

**Cost.** A node's first start at a new endpoint takes up to a third of a lease longer. If there is no leader it takes `cairn adopt`.

**Still open: the very same URL.** In one run the cluster stops, and a node starts on its store. In the other the cluster stops, the store is cloned, and the name leads that node to the clone.
The node has the same flags and disk in both, and gets the same answer to every request. It must serve in the first, so it does in the second.
`TestANodeDoesNotServeAnExactCloneAtTheVerySameURL` in test/e2e is marked. A clone that comes with the disks of nodes that had not stopped is [let in too](bug-moves-7-a-node-waits-while-it-is-needed.md).
So is [a replica that is kept up to date](bug-moves-6-a-live-replica.md), which could be told.

**Tests.** `TestANodeDoesNotServeACloneThatHasKeptTheNamesAndTheTimes` in test/e2e, which was marked, and those of endpoints_test.go in internal/storage/archive/identity.
