# fringe-3: etcd's Go client cannot use two read-only nodes with a password (open)

**Found by** an independent test of the clients, with real processes. 13136ef0 does the same.

**How it shows.** A stock client had two `--read-only` nodes as its endpoints. All 205 watches and 20 reads failed with `invalid auth token`.

**Cause.** That client takes its endpoints in turn, and signs in just before each stream and each repeat. So its token is always the other node's. A read-only node can neither log its key nor show it to a peer.

**Weighed.** A node could turn such a call away, upon which gRPC tries the next endpoint. But it does so once, which fails with three nodes, and behind a balancer. A key that such nodes share could not be kept in the bucket, which must never suffice to make a token, so it would be a new setting. Nothing was built.

**Test.** `TestAReadOnlyNodeTakesTheTokenOfAnother` in internal/server/etcdapi is marked.
