*Logged renewals and their margins are replaced by [455](../455-renewals-leave-the-log.md).*

# F97: While commits are slow, renewals are answered with short TTLs (open)

**Found by** the check of the promises, in *shrink-slow-leases* through proxies, in three runs of three.

**How it shows.** With one node and puts of 2 s, leases of 10 s were answered with 3 to 9 s. Every TTL was true, and no lease ended early. The guarantees allow that, but promise 58's rule `renewed` does not,
so `plan full` cannot pass. The rule is left as it is.

**Cause.** It is [T2](bug-T2-two-puts-outlast-a-renewal.md)'s fix. Such a renewal is answered before it commits, with what the lease has left without it.

**Why it is open.** A commit then takes 4 to 6 s, and etcd's client waits for no more than 5 s, or than the last TTL. The whole TTL is true only once the renewal has committed. So a node can answer short,
or answer late and have holders give up, which is T2 and is worse. T2's page has what else was tried.

**Test.** `TestARenewalIsToldItsFullTTLThoughCommitsAreSlow` in internal/server/etcdapi, marked.
