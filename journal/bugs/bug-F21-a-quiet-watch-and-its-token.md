# F21. A quiet watch that had outlived its token was told of a compaction at a failover

**Found** by a tester of the clients and connectors. Through the proxy, a watch had had no event for longer than `--auth-token-ttl`, and there had been a compaction. Its node died, and it ended with `required revision has been compacted`.

**The cause.** A watch was no use of its token, and etcd's client takes a new one for each stream. So the next node refused the proxy's resumption. The client resumed by itself, from the last revision that it had seen.

**The fix.** A node counts each watch stream of a proxy's or of package `client` as using its token, twice in each TTL. The case `Watch` of `TestACallThatWaitsKeepsItsTokenAlive` in internal/server/etcdapi failed before.

**Its cost.** Two records in each TTL for each such token, and those tokens count towards the 130,000 that one user can keep alive.

**Attacked** by a tester of the fix, on real nodes. The first case passes. With package `client` the compaction error still came, 3 times of 3, if it had opened another stream after the watch: the watch moves with that newer token, which nothing keeps alive.
