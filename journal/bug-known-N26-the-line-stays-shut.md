# known-N26: The line of succession stays shut if a voter dies as an outage begins

**Open.** Found in the simulation. Only this form has a test. No fix has been tried.

**How it shows.** One of five voters dies with the bucket. The line is still shut three leases later, so no heir could follow the leader.

**Cause.** Probably that of [replication-B4](bug-replication-B4-a-pause-early-in-an-outage.md): a change of the voters is left in doubt. That was not traced.

**Test.** `TestTheLineOpensThoughAVoterDiesAsAnOutageBegins` in test/sim is marked. It passes with the trigger left out.
