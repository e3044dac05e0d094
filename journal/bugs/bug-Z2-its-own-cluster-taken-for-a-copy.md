How a copy is told from its original is now decided in [401](../401-an-identity-that-a-copy-lacks.md).

# Z2: a client took its own cluster for a copy

**How it showed.** Found by a tester of the fix for [X10](bug-X3-not-the-current-cluster.md), and shown on real nodes. A client's only endpoint was the leader. That was cut off from its peers, was deposed, and was
restarted with another endpoint for the same store. The client refused it from then on. After a plain stop and restart with the new endpoint it went on.

**Cause.** A client follows its cluster to a new endpoint only with an epoch later than any that it has seen. The deposed node had read the new epoch in the head, and reported it, but never followed its leader.
So the client had seen the epoch, and no `holder` by which to join the endpoints. Only another takeover would have ended that.

**Fix.** A view also names the `winner` that the node's head has for its epoch. A client follows most of its endpoints to a new address if they are led by that very process. One process has one bucket, so this admits no copy.

**Turned down.** Counting an epoch only once its leader has been seen. That needs no new field, but a copy that was taken in the epoch before gets the same number by its own first takeover, and would be served.

**Tests.** `TestAClientFollowsItsOnlyNodeToANewNameForTheStoreThoughThatWasDeposedFirst` in test/e2e, and `TestAClusterIsFollowedToAnotherAddressOfItsStoreThoughTheOldOneSawTheTakeoverBegin` in internal/failover,
fail without the fix. The second also demands that another leader of the same epoch is refused.

**Also tried.** A follower was restarted, at its old addresses, on a copy of the live bucket in another store. Had it followed the original's leader, clients would have joined the two stores.
The peers turned it away, since its key was not in their bucket. With one replica and with three, the client wrote nothing to it once the others were killed.

**Cost.** One more field in [the view](../../docs/reference/formats/client.md).

**Read again** by a tester of the fix, who found no way for a copy to pass for the winner. The tests of copies and of new endpoints in test/e2e pass.
