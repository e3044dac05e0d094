# outages-P2: An heir that was away for a lease serves nothing until the bucket is back

**Open.** Found by an independent test of outages. No fix has been tried.

**How it shows.** With `--succession`, a follower is cut off for longer than `--lease`, and the leader dies as the cut heals. That follower takes the turn, and never commits.

**Cause.** By reading, an heir takes the times of the outage lease from the last Append that it heard itself. A reply to a seal has no field for fresher ones.

**Test.** `TestAnHeirServesThoughItWasAwayForALease` in test/sim is marked. It passes with the trigger left out.
