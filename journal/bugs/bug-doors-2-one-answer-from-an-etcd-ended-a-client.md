# doors-2: one answer from an etcd behind the balancer ended a client for good

**Found by** an independent test of the clients, with real processes.

**How it showed.** A request for views reached an etcd behind nginx. That client or proxy never served again, though the etcd was stopped.

**Cause.** After `Unimplemented` a connection was never asked again, as though it always led to the same server.

**Fix.** It is asked again each second, as after any other refusal.

**Tests.** `TestAClientGoesOnAfterABalancerHasTakenItsRequestForViewsToAnEtcd` in internal/server/proxy failed before.

**Cost.** A client whose endpoint is an etcd makes one call a second to it.
