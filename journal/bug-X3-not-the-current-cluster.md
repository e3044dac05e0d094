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

## X10: the same name in another store, and a copy that answers first

**Another store.** Whatever is in a bucket is in its copy, so only the endpoint differs, and it may also differ between the nodes of one cluster. But one leader's process has one bucket,
and a random id. A view now has both, as `store` and `holder`. The pool joins two endpoints once nodes with each have reported one holder, and uses no node whose endpoint is not joined to its own.
A cluster that is stopped and started with a new endpoint never shows that. It is followed as a recovery is, by most endpoints and when no old node works, and only with an epoch later than any that the pool has seen.

**A copy that answers first.** A copy of a bucket that has voters runs only after `cairn recover`. So a named client now takes a recovered cluster only from most of its endpoints, as a client without a name does.

**Turned down.**

- The line of epochs and holders, kept in the head. A copy that is taken in the client's present epoch goes on from it exactly as a takeover does, so it would catch only some, for a change to the protocol.
- An object's time of modification, which a copy does not keep. Replication and copies of a disk do keep it, and an object that is put back loses it, so it would err both ways.

**Tests.** `TestNoWriteStraysToACopyOfTheBucketUnderTheSameName` in test/e2e and `TestANamedClusterIsNotMistakenForARecoveredCopyThatAnswersFirst` failed before. Against false alarms there are
`TestANodeThatReachesTheStoreByAnotherNameIsUsedThoughItIsTheLastInReach`, and the tests that follow the second.

**Cost.** Availability. Naming no longer lets a client start from a minority of a cluster that has ever been recovered. If most of its endpoints have different addresses for the store, it starts only once they have a leader.
A node with a new endpoint is not used by a client that has never had it in reach beside a known one, unless such nodes have most of its endpoints. The view has two more fields.

**What is left, and why.** `TestACopyIsNotUsedThoughNothingTellsItFromTheOriginal` is marked as expected to fail. A node knows only its flags, its disk and its bucket, and a client only what nodes tell it.
Take a copy of a stopped cluster, and start nodes on it. Now take a second world, in which the operator has *moved* the bucket there and the old nodes are gone. The nodes have the same bytes in both, and so say the same.
While the original is out of reach, the client's input is the same too, so it serves both or neither. Serving neither would mean that a named client could never start from one node, that no client could follow
a recovery or a new endpoint, and, where the URL is the same, that none could outlive a restart of its cluster.

### The three cases, one by one

**A copy with the very same `--bucket` gets one address.** The argument above does not cover this: the original is in reach, and the two name different leaders. We built the simple rule, which admits a new connection only if it shares a leader
with an admitted one or with most endpoints, or if no admitted node is ready. With stand-ins for nodes it kept the copy out while the original was well. But it let it in at the original's next failover, for good.
And when the one admitted node was paused and the new leader was the only other, a call took 11.6 s in place of 11 ms. So it was not kept. To remember the refusal would strand that client.

Not built: a proof in place of a guess. If a node of an older epoch completes a linearizable read that began after the newcomer was seen to serve a later one, the two are different clusters, and that could be remembered.
It takes a new call, and a wait for it before each new connection is used. A copy that comes while the original has no leader would still get in.

**It gets most addresses while the original is out of reach.** The argument holds. With the same URL this is, byte for byte, a cluster that was stopped and started with empty disks, which promises 36 and 55 make a client follow.

**It is all that a client which names its cluster reaches as it starts.** The argument holds, for a new client knows nothing but the id. The only refusal is to demand most endpoints, which is what `client.New` does, so a caller can have it by not naming the cluster.
Neither helps a client that is given one endpoint, as promise 59 allows.
