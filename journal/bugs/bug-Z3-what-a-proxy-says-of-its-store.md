How a copy is told from its original is now decided in [401](../401-an-identity-that-a-copy-lacks.md).

# Z3: what a proxy says of its store and its leader

**How it showed.** Found by a tester of the fix for [X10](bug-X3-not-the-current-cluster.md), in tests within one process. Neither part was shown on real nodes.

- A new leader had a new endpoint for the store, and was the first to report itself. When the proxy joined that endpoint to the old one, it began to report the new one. By reading, a client
  behind it could then take it for a copy, and would refuse it unless most of its endpoints said the same.
- While one node still followed the old leader and another knew of a new epoch, the proxy could report the old `holder` with the new epoch. No harm is known from that, since both were of one bucket.

**Cause.** Of two endpoints, the one that was first reported with a leader gave its name to both. The proxy kept a holder when a later node in its list raised the epoch.

**Fix.** A pool keeps its own name for the store when it joins another to it. A later epoch clears the holder.

**Tests.** `TestAPoolKeepsItsNameForTheStoreThoughANewLeaderHasAnotherAddress` in internal/failover and `TestAProxyReportsNoHolderWithAnEpochThatIsNotThatHolders` in internal/server/proxy, which failed before.

**Cost.** None.

**Read again** by a tester of the fix, who found nothing. It was not attacked on real nodes.
