# F84: One follower that was cut off ended watches of stock Go clients that have a password

**Found by** a tester of the clients, with real processes.

**How it showed.** With a follower cut off for 25 s, the watches of 1 to 5 of 30 clients ended with `request timed out`. On etcd none did. That breaks promise 5.

**Cause.** The node ends its watch streams, and etcd's Go client signs in before it opens another, at whichever endpoint is next. It takes any of etcd's own errors from that as final.

Behind it lay a second bug. With exactly two endpoints, each sign-in that worked was followed by a stream at the other endpoint, which was the one that was cut off. A client that made no other call stayed silent until the cut healed.

**Fix.** A sign-in that finds no leader gets an `Unavailable` in Cairn's words, at once if the node is left behind. Such a node turns a new watch stream that has a token away with HTTP/2's `REFUSED_STREAM`, upon which gRPC tries the next endpoint by itself.

**Tests.** In internal/server/etcdapi: `TestAStockClientWithAPasswordKeepsItsWatchThoughItsSignInsFindNoLeader` and `TestAStockClientWithAPasswordAndTwoEndpointsLeavesTheOneThatIsLeftBehind`.

**Cost.** A stream that is turned away is not told why. A balancer that ends HTTP/2 may hide the code.

**Attacked** at f85151f, with real processes. The first case passed, 30 of 30. In two more cuts of 25 s, Go's client, `etcdctl`, npm's and package `client` missed no event, with passwords, one to three endpoints or a proxy.
A right that was revoked during a cut let no later event out. With no leader at all, a Go watch that requires one was still told so.
