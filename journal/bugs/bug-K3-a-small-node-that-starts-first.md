# K3: A small node that starts first leads for good, and writes get a false `NOSPACE`

**It showed** after a clean stop of three large nodes, when a small spare started before them. It took the lease, its quota became the cluster's, and a large node stayed without a vote.

**Cause.** A process was too small only if it would lower the quota in force, which it sets itself once it votes. And no vote was ever taken away for size.

**Fix.** A process that the data fills is also too small if `replicas` nodes with a quarter more room are running. Such a leader hands over to one of them, just after a put of the head has landed,
so as not to step down into an outage. Such a voter comes last among the wanted voters, so it is replaced and never merely dropped.
With fewer large nodes the small one is needed as a voter, and the quota is the smallest voter's, as the guide says.

**Tests.** `TestASpareThatIsTooSmallAndStartsFirstGivesWayToLargerNodes` in `test/e2e`, and `TestALeaderThatIsTooSmallGivesUpTheLeaseAndThenItsVote` in `test/sim`, with a planted mistake.
The original reproduction passes.

**Cost.** One handover. Writes that add data are refused until it and the change of voters are over: up to a third of the lease after the last large node is heard.

**Attacked,** with real processes. Two small nodes started before three large ones, one of which was killed four times. Writes went on 4 s after that, with the three large nodes as the voters,
and again when their leader was killed.
