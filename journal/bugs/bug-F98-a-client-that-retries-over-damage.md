# F98: npm's client retried without end if its only watch needed a damaged object

**Found by** a tester of the clients, with real processes.


**How it showed.** The watcher emitted `disconnected` about 11 times a second, and never `error`. It skipped no event. That breaks promises 5 and 39.

**Cause.** Damage ends a stream that has no other watch, [for the sake of Go's client](bug-J16-a-channel-that-is-only-closed.md). npm's resumes after any end.

**Fix.** A node cancels that client's watch, and keeps its stream. No cost is known.

**Test.** `TestNpmIsToldThatDamageHasEndedItsOnlyWatch` in internal/server/proxy.

**Still open** through the proxy, which would have to make up a cancellation from the node's error. That was not tried. `TestNpmIsToldThatDamageHasEndedItsOnlyWatchThroughAProxyToo` is marked.

**Attacked** at e1b317d, with real processes. At a node the watcher had one `error`, and a watch that the client made next got all its events. Through the proxy it still retries, as said above.
