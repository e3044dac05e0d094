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

**A plain etcd client of a read-only node** has [a page of its own](bug-X9-a-read-only-node-is-asked-for-the-present.md).

**Tests.** In `internal/failover/identity_test.go`, those from `TestAClusterWithAFewOfTheEndpoints...` to `TestAReadOnlyNodeTakesNoCall`.
The three original reproductions, with real processes, pass.

**Cost.** Availability. A client or proxy that does not name its cluster cannot start while half of its endpoints are down, which for two endpoints is one. After a
recovery it waits for most of its endpoints, or must be restarted with fewer. The package cannot be used with a read-only node. The view has two new fields, which old readers ignore.

**Attacked.** Two more ways in were found and closed.

- A node on a copy of the bucket with no recovery was used like the cluster's own. A view now has `home`, a hash of the bucket's name and prefix, and the pool keeps to one.
  The cost is that a node which names the bucket by an alias is not used, and that clients must be restarted when a bucket is moved.
- A read-only node on a recovered copy had a vote. If it was the first to answer a client that names the cluster, that client refused the real nodes for life.

**What is left,** each with a marked test.

- A copy with the same name and prefix in another store (`TestNoWriteStraysToACopyOfTheBucketUnderTheSameName`). Only the endpoint differs, and it may also differ between the nodes of one cluster.
- A client that names the cluster, and at its start reaches only a copy (`TestANamedClusterIsNotMistakenForARecoveredCopyThatAnswersFirst`). It hears exactly what it would if that
  were the cluster and the other nodes were gone, which is the case that naming exists for. A client that names none is safe, unless the copy has most of its endpoints.
