# tallow-2: In an outage, refused connections depose a live leader

**Found by** an independent check of the promises, with real processes. The guarantees named the case, but the known issues did not.

**How it showed.** The bucket was out, and a TCP forwarder before the leader's peer port was down for 1 s. No write or linearizable read was answered in the 45 s watched, in 2 of 2 runs, and in one of 13136ef0.
With the forwarder only paused, service went on. It breaks promises 34 and 130.

**Cause.** A refused connection counts as the leader's death (`holderGone`), so `maySeal` skips the trial of the bucket. Both followers seal, and no bid can land.

**No fix was built.** It was found too late to test a change of the protocol. To try: require the trial after a refused connection too. That would add a put to every failover after a kill.

**Test.** `TestReadsGoOnThoughConnectionsToTheLeaderAreRefusedInAnOutage` in test/sim.

**Since then,** [a caretaker](../1040-a-caretaker-for-reads.md) answers the reads, and the test has lost its mark. Writes still wait for the bucket.
