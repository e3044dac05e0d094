# doors-1: behind nginx, an applied put was reported as refused

**Found by** an independent test of the clients, with real processes.

**How it showed.** nginx lost a node that had applied a put, and answered 404. Package `client` returned a plain error, which means that the write was not applied.

**Cause.** A refusal was known by its code alone, and gRPC makes `Unimplemented`, `Unauthenticated` and `PermissionDenied` of such pages. A balancer can also give any gRPC status by itself, which misled the proxy too.

**Fix.** An error is a refusal only if it also has a node's words. Any other leaves the write in doubt, and it is resolved. Package `client` repeats a call after an error page, as the proxy did already.

**Options and wrong guesses.** To list the codes of error pages would have missed a balancer's own gRPC statuses.

**Tests.** `TestNoAnswerOfABalancersOwnPassesForARefusal` in internal/server/proxy tries six pages and five statuses on both routes. Fourteen cases failed before.

**Cost.** A write that a balancer turns away costs a `Resolve`, and is of unknown outcome if the balancer turns that away too.
