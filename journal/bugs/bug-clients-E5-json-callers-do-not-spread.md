# clients-E5: a proxy put all its JSON callers on one node, and never moved a JSON watch

The watch is also record-A8.

**Found by** an independent test of the clients, with real processes.

**Fixed: the watch.** A stream whose caller had closed its side was never moved, and nearly every JSON watch is one. A watch moves all the same.
`TestAStreamMovesToAPreferredNodeThoughItsCallerHasClosedItsSide` in internal/server/proxy failed before. No cost is known.

**Fixed: the spread.** The gateway's calls share one connection within the process, and so they shared one `Affinity`. The gateway now names each call's own connection, and that chooses among 256 affinities.
They share the latest revision that any has seen, so the reads of a caller with a connection for each request still do not go back.

With real processes, eight callers each made a put and then a serializable read, on new connections. The puts went 1,331, 1,184 and 999 to the three nodes, where all had gone to one. No read missed its put.

**Cost.** Of those reads, 44 were sent twice. A list that makes a new connection for each page now meets several nodes, as it does behind a balancer.

**Tests.** `TestAProxysJSONCallersAreSpreadOverTheNodes` in internal/server/proxy failed before. `TestASerializableReadShowsAnEarlierWriteThoughEachCallHasAnotherCaller` in internal/failover fails if the affinities share nothing.
