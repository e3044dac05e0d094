# callers-1: a repeated grant was given somebody else's lease

**Found by** an independent test of the clients, with real processes.

**How it showed.** A grant chose its lease's id, under a stored request id. The lease expired, another client was granted that id, and the first request was repeated. It was told that its lease lived, and renewed the other's.

**Cause.** A repeat renews whichever lease has that id. Nothing that is stored ties a lease to the grant that made it: a lease has an id, a TTL and an expiry, and a receipt does not name its lease.

**Fix.** The entry that makes a lease has its request's receipt, so each node notes that in memory as it applies the entry. A repeat whose lease is another request's gets TTL 0, and renews nothing.
A node that has the lease from a snapshot does not know. If the caller chose the id and the TTLs agree, it answers that the grant was applied, and that its response is not available.

| what was considered | why it was not done |
|---|---|
| Compare only the TTLs. | This was the first fix, and missed two grants with one TTL. |
| Tell every repeat with a chosen id that its response is not available. | It would fail the grants that a proxy repeats across a failover. |
| Store the nonce with the lease, under a new tag of the effects. | A node stops at a tag that it does not know, so it needs a new format. |

**Cost.** A lease takes 16 bytes more, in another tree. Such a repeat at such a node gets an error where it mostly got its own lease. An id that a node chose is taken for the request's own there.

**Tests.** In internal/server/etcdapi, `TestARepeatedGrantIsNotGivenALaterLeaseWithAnotherTTL` and `TestARepeatedGrantIsNotGivenALaterLeaseWithTheSameTTL` failed before. `TestAStateThatWasLoadedDoesNotGuessWhoseLeaseItHas` has the snapshot.
