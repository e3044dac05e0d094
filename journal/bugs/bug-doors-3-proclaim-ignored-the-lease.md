# doors-3: `Proclaim` ignored the lease that it named

**Found by** an independent test of the clients, by comparison with etcd.

**How it showed.** A leader went on under a new lease. Its key stayed on the old one, and when that ended a rival won.

**Cause.** The put kept whatever lease the key had.

**Fix.** It has the lease that is named. With none it still keeps the key's own, where etcd would move the key to a new lease that nobody renews. A key that has moved is no longer named for its lease, so the leader now notes the deletion of any leased key that ends in a hexadecimal number. Otherwise a late `Campaign` could bring it back.

**Tests.** `TestAProclamationMovesTheKeyToTheLeaseThatItNames` in internal/server/etcdapi failed before.
