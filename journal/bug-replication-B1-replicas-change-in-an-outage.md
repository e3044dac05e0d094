# replication-B1: A change of `--replicas` that falls due in an outage stops all writes

**Open.** Found by an independent test of replication. No fix has been tried.

**How it shows.** The change waits ten minutes for a node that is away. If an outage covers the end of that wait, writes stop until the bucket is back, with every voter up.

**Cause.** By reading, `planVoters` empties the voters for the change, though only a put can end that. It should begin a change only after a put has just landed.

**Test.** `TestWritesGoOnThoughAChangeOfReplicasFallsDueInAnOutage` in test/sim is marked. It passes with the trigger left out.
