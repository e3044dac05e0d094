# Something answers that is not the current cluster

**How it showed.** Through the proxy and package `client`:

- X3: another cluster that held one address of three, while the other two were late, was served for life, and confirmed writes went there.
- X9: a `--read-only` node at an endpoint passed for a ready leader, and answered linearizable reads with stale data.
- X10: a cluster that `cairn recover` had made of a copy of the bucket took a proxy over for good, by holding one address for four seconds.

**Cause.** The pool believed too little evidence. It took a majority of the endpoints that had *answered*, and after that any node with the right id.

**Fix.** A cluster is chosen by more than half of the endpoints that were *given*, unless it is named, which the package can now do too. A view
says whether its node is read-only, and which recovery it has been through. The pool uses no read-only node. It goes over to a later
recovery only when none of its own nodes works, and most endpoints agree. It never goes back.

**Turned down.** Serving a minority's choice until most endpoints disagree lets the first writes stray. Letting a node vouch for the silent endpoints
that it lists as members helps little, since a node that has stopped is soon not listed.

**A plain etcd client of a read-only node** still gets answers that may be behind, as guarantee 2 has always said. The node cannot make them linearizable: the bucket does
not show what the voters have confirmed. Refusing them would end its purpose, since `etcdctl get`, `snapshot save` and every new watch ask for such a read.

**Tests.** In `internal/failover/identity_test.go`, those from `TestAClusterWithAFewOfTheEndpoints...` to `TestAReadOnlyNodeTakesNoCall`.
The three original reproductions, with real processes, pass.

**Cost.** Availability. A client or proxy that does not name its cluster cannot start while half of its endpoints are down, which for two endpoints is one. After a
recovery it waits for most of its endpoints, or must be restarted with fewer. The package cannot be used with a read-only node. The view has two new fields, which old readers ignore.

**What is left.** Nodes that run on a copy of the bucket with no recovery look exactly like the original's. So does a recovered copy to a client that
names the id, and at its start reaches only the copy.
