# edges-1: behind a balancer that ends HTTP/2, package `client` used another cluster

**Found by** an independent test of the clients, with real processes.

**How it showed.** The node behind nginx was replaced by one of another cluster. For most of a second reads missed a confirmed key, and the other cluster confirmed writes.

**Cause.** A client learnt its node's cluster once for each connection. Behind such a balancer each call can go elsewhere.

**Fix.** Each call names the home and the recovery that it is meant for, and a node or a proxy turns it away if they are not its own. To compare the headers of responses would come too late for a write.

**Cost.** One header more on each call. Its time was not measured.

**Still open** if the other server ignores that header, as etcd and 13136ef0 do. Only calls that they do not know would stop them, and then no client could go through an upgrade.

**Tests.** In internal/server/proxy, `TestNoOtherHistoryServesACallThatABalancerTakesToIt` failed before, for package `client` and the proxy. `TestNoEtcdServesACallThatABalancerTakesToIt` is marked.

**Fixed** after v0.4.0: see [931](../931-calls-through-a-balancer.md). There is no rolling upgrade from v0.4.0, so calls that only Cairn knows are now possible. Package `client` and the proxy put `cairn.addressed.` before each service's name, and send a call again if a server does not know that. `TestNoEtcdServesACallThatABalancerTakesToIt` is no longer marked, and now tries the proxy and a watch too.

An encoding has since taken the place of the path: see [960](../960-an-encoding-in-place-of-a-path.md). The test is unchanged.
