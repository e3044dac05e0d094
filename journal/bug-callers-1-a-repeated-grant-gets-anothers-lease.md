# callers-1: a repeated grant was given somebody else's lease (open in part)

**Found by** an independent test of the clients, with real processes.

**How it showed.** A grant chose its lease's id, under a stored request id. The lease expired, another client was granted that id, and the first request was repeated. It was told that its lease lived, and renewed the other's.

**Cause.** A repeat renews whichever lease has that id. Nothing that is stored ties a lease to the grant that made it: a lease has an id, a TTL and an expiry, and a receipt does not name its lease.

**Narrowed.** A lease with another TTL is not the request's own, so the repeat gets TTL 0 and renews nothing. `TestARepeatedGrantIsNotGivenALaterLeaseWithAnotherTTL` in internal/server/etcdapi failed before.

**Still open** if both grants have the same TTL. `TestARepeatedGrantIsNotGivenALaterLeaseWithTheSameTTL` is marked. It takes a chosen lease id, which etcd's Go client never sends, and a repeat within ten minutes.

| what was considered | why it was not done |
|---|---|
| Keep the grant's nonce beside the lease, in memory only. | A node that has loaded a snapshot lacks it, so nodes would answer differently. |
| Tell every repeat with a chosen id that its response is not available. | It would fail the grants that a proxy repeats across a failover. |
| Store the nonce with the lease, under a new tag of the effects. | This is the fix, and is yet to be tried. A node stops at a tag that it does not know, so it needs a new format. |
