# ledger-3: A clean restart ended key leases that were held

**Found by** an independent check of the promises, with real processes.

**How it showed.** The only node, or every node, was stopped, and the stop took longer than a lease's TTL. The holder renewed throughout, and its key was gone afterwards. After `kill -9` it was kept.

**Cause.** A stopping node closes its port first, and may take 15 s before it leaves. As the leader it went on running the leases' clock.

**Fix.** The clock stands still at a node from the moment that it begins to stop, also if it is handed the lease meanwhile.

**Cost.** While a leader stops and others still serve, an abandoned lease ends that much later.

**Test.** `TestAKeyLeaseDoesNotAgeWhileItsOnlyNodeIsStopping` in test/faults.
