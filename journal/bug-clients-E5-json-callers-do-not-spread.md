# clients-E5: a proxy put all its JSON callers on one node, and never moved a JSON watch (open in part)

The watch is also record-A8.

**Found by** an independent test of the clients, with real processes.

**Fixed: the watch.** A stream whose caller had closed its side was never moved, and nearly every JSON watch is one. A watch moves all the same.
`TestAStreamMovesToAPreferredNodeThoughItsCallerHasClosedItsSide` in internal/server/proxy failed before. No cost is known.

**Still open: the spread.** The gateway's calls share one connection within the process, and so one `Affinity`. The gateway would have to tell the proxy which connection each came from.
That was not tried: an affinity also keeps its reads from going back, which a caller with a connection for each request gets only by sharing one. `TestAProxysJSONCallersAreSpreadOverTheNodes` is marked.
