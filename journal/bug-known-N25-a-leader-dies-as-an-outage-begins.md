# known-N25: No heir replaces a leader that dies as an outage begins

**Open.** Found in the simulation. No fix has been tried.

**How it shows.** With `--succession=auto`, a leader that dies 100 ms into an outage is replaced only when the bucket is back.

**Cause.** The line opens only once the leader has noticed the outage.

**Test.** `TestAnHeirServesThoughItsLeaderDiesAsAnOutageBegins` in test/sim is marked. It passes with the trigger left out.
