# replication-B1: A change of `--replicas` that fell due in an outage stopped all writes

Found by an independent test of replication.

**How it showed.** The change waits ten minutes for a node that is away. If an outage covered the end of that wait, writes stopped until the bucket was back, with every voter up.

**Cause.** `planVoters` emptied the voters for the change, after it had decided to keep them through the outage. Only a put could end that.

**Fix.** That decision now covers `replicas` too, and every change waits for [a rehearsal](bug-replication-B4-a-pause-early-in-an-outage.md).

**Elsewhere.** The change would then have begun as soon as the bucket was back, and every write would have waited for the whole backlog to drain. It now waits for the drain.

**Cost.** The new setting takes effect that much later.

**Tests.** `TestWritesGoOnThoughAChangeOfReplicasFallsDueInAnOutage` and `TestWritesGoOnThoughAChangeOfReplicasIsDueWhileABacklogDrains` in test/sim.
