# doors-5: a proxy behind nginx stopped at 128 watchers

**Found by** an independent test of the clients, with real processes.

**How it showed.** 150 callers each opened a watch, and no put got through any more.

**Cause.** A proxy had one connection to each address, and ignored the server's bound on its streams. A node names none, but a balancer does.

**Fix.** It heeds the bound, and opens spare connections once one is three quarters full. They end with the first, so a node that is left loses them all.

**Options and wrong guesses.** To wait for a free stream, as gRPC's client does, would never end, since watches last.

**What is left.** Package `client` has gRPC's own connections, and waits as etcd's client does. Only the first connection is probed, so a spare one that alone falls silent is noticed by TCP's keep-alive.

**Tests.** `TestAProxyServesMoreStreamsThanABalancerAllowsOnAConnection` in internal/server/proxy failed before.

**Cost.** Without such a bound, one atomic load for each call.
