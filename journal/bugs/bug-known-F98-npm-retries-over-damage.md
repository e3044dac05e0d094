# known-F98: through the proxy, npm's etcd3 retried without end if its only watch needed a damaged object

**Found by** a test of the clients. [Its first page](bug-F98-a-client-that-retries-over-damage.md) fixed it at a node.

**Cause.** A node ends a stream whose only watch meets damage, for the sake of etcd's Go client. It did not know that the proxy's caller was another.

**Fix.** A stream from a proxy is ended so only for that client, which is known by the version that it sends. Any other has its watch canceled.

**Cost.** Through a proxy, a bare or JSON stream gets a cancellation with the reason, where a node gives it `DataLoss`.

**Test.** `TestNpmIsToldThatDamageHasEndedItsOnlyWatchThroughAProxyToo` in internal/server/proxy was marked, and passes.
