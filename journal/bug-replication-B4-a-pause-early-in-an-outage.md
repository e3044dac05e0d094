# replication-B4: After a short pause early in an outage, two of three voters are no quorum

**Open.** Found by an independent test of replication. No fix has been tried.

**How it shows.** A follower pauses for 2 s, half a second into an outage, and catches up. When the other follower dies, nobody serves.

**Cause.** By reading, the leader drops the paused voter in a put that fails. That change stays in doubt, so commits need both of the other two.

**Test.** `TestTwoVotersAreAQuorumThoughOnePausedEarlyInAnOutage` in test/sim is marked. It passes with the trigger left out.
