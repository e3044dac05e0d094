# known-N25: No heir replaces a leader that dies as an outage begins

**Open, and no fix is possible with `auto`.** Found in the simulation.

**How it shows.** With `--succession=auto`, a leader that dies 100 ms into an outage is replaced only when the bucket is back.

**Cause.** The line opens only once the leader has noticed the outage.

**Two runs look alike.** In both the line is shut, and the followers lose the leader and the bucket at once. In the first, the leader is dead and the bucket is out.
In the second, only the followers are cut off, and the leader confirms writes through the bucket, as `auto` promises while that is well. An heir would lose those writes.
A refused connection does not tell them apart, since a firewall can send it. `always` chooses the other side, and has no such gap.

**Test.** `TestAnHeirServesThoughItsLeaderDiesAsAnOutageBegins` in test/sim is marked. It passes with the trigger left out.
