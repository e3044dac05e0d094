# callers-3: a JSON stream was ended if its first request came after 10 s

**Found** by an independent test of the clients and the proxy.

**How it showed.** A watch whose first request came 12 s after its headers got "the request did not arrive in time". etcd serves it.

**Cause.** The gateway let a stream idle only after its first message.

**Fix.** It may idle before any, as a gRPC stream may.

**Test.** `TestAJSONStreamMayIdleBeforeItsFirstRequest` in internal/server/etcdapi.
