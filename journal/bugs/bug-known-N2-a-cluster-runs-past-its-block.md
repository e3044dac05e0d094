# known-N2: A cluster that could not take another block ran on into the next

**Found by** a reading of the limits in docs/operate/revisions.md.

**How it showed.** By reading: after 4.5 × 10^9 writes in one outage, or with `--retention 0` and too much history to jump, a cluster used the revisions of a restore. The test shortens the block and refuses puts of the ledger.

**Cause.** Only the leader's keeper knew where the block ends, and nothing stopped the writes.

**Fix.** Every member reads that end, so an heir knows it without the bucket. In the last 10^8 revisions a leader refuses transactions as overloaded. Those revisions are for key leases, which must still end.
A compaction still goes through, after which the cluster jumps.

**What is left.** A guest that has never reached the bucket does not know the end, but it does not lead either.

**Cost.** Each node of a restored cluster reads the ledger once. A cluster that keeps its history for ever stops taking writes there, until it is compacted.

**Test.** `TestAClusterThatCannotTakeAnotherBlockRefusesWritesAtTheEndOfItsOwn` in test/e2e.
