# known-N26: The line of succession stayed shut if a voter died as an outage began

Found in the simulation.

**How it showed.** One of five voters died with the bucket. The line was still shut three leases later, so no heir could follow the leader.

**Cause and fix.** Those of [replication-B4](bug-replication-B4-a-pause-early-in-an-outage.md): a change of the voters was left in doubt.

**A second form** was found by [the seeds of outages](../860-judging-service-in-an-outage.md). With `always`, an idle leader went deaf before it had noticed the outage. It set out to shut the line, so as to go on through the bucket.
Its voters heard that, and it never heard their answers. So neither it nor an heir could serve. A leader that hears no quorum now leaves the line open, or opens it again.
It has been bound throughout, and the earlier answers count for nothing. The model has that step, and catches a leader that keeps them.

**Tests.** `TestTheLineOpensThoughAVoterDiesAsAnOutageBegins` and `TestAnHeirReplacesALeaderThatGoesDeafAsAnOutageBegins` in test/sim.

**What is left.** The line stays shut if the outage begins during the put that changes the voters, or once the turns are used up. Only a put makes a new award.
