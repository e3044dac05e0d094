# ledger-6: A read-only node said that the newest revision was compacted

**Found by** an independent check of the promises, with real processes.

**How it showed.** The bucket of a restored cluster trailed by over a million writes. A watch at a `--read-only` node, from a revision that had just been confirmed, got the compaction error.

**Cause.** A revision so far ahead is taken for another history's. The node compared it with the bucket's, and not with the cluster's.

**Fix.** It first proves that it has the present. If it cannot, it refuses the watch as one that it may be behind for. A revision over 10^10 ahead needs no proof, since no disk holds such a backlog.

**Cost.** Such a watch waits for up to a few leases for its answer.

**Test.** `TestAReadOnlyNodeCallsARevisionForeignOnlyIfItsClusterCannotHaveIt` in internal/server/etcdapi.
