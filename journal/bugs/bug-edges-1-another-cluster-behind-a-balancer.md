# edges-1: behind a balancer that ends HTTP/2, package `client` used another cluster (open in part)

**Found by** an independent test of the clients, with real processes.

**How it showed.** The node behind nginx was replaced by one of another cluster. For most of a second reads missed a confirmed key, and the other cluster confirmed writes.

**Cause.** A client learnt its node's cluster once for each connection. Behind such a balancer each call can go elsewhere.

**Fix.** Each call names the home and the recovery that it is meant for, and a node or a proxy turns it away if they are not its own. To compare the headers of responses would come too late for a write.

**Cost.** One header more on each call. Its time was not measured.

**Still open** if the other server ignores that header, as etcd and 13136ef0 do. Only calls that they do not know would stop them, and then no client could go through an upgrade.

**Tests.** In internal/server/proxy, `TestNoOtherHistoryServesACallThatABalancerTakesToIt` failed before, for package `client` and the proxy. `TestNoEtcdServesACallThatABalancerTakesToIt` is marked.
