# ledger-4: A held key lease ended while its leader was cut off

**Found by** an independent check of the promises, with real processes.

**How it showed.** The leader was cut off from its followers for 8 s, early in an outage of the bucket. No renewal was answered. When the cut healed, a lease of 5 s was gone with its key.

**Cause.** The leases' clock ran for as long as the leader lease did. It stopped for renewals that were stuck at the leader, but these waited at the followers.

**Fix.** It also stands still while the leader hears no quorum of the head's voters.

**A bug of that fix, quorum-5.** An independent test kept both followers stalling, and an abandoned lease of 10 s lasted 54 s at a leader that served.

**Tried, and undone.** The clock ran if the leader had seen the head since. A further test (last-1) then refused puts, so that no follower could take over, and a held lease ended. That is worse than a late expiry.

**Tried again, and undone.** The clock ran without a quorum only if the leader's newest head was put without one, the next put was not overdue, and the head had been seen in the last three seconds.
That put had to have been sent after the followers had time to bid. The finder's lease of 10 s then lasted 20 s (12 s with 13136ef0), and last-1's held lease stayed.
An independent test then ended held leases in two more ways, as 13136ef0 does: by a second cut just after the quorum was back (votes-2), and by refused listings, with which the leader begins no put (votes-3).
To forget that put once the quorum is heard mends votes-2, but the abandoned lease then outlives its story again. So all of it was taken out, and quorum-5 is open.

In that attempt, at first any such put counted. A sweep of the moment at which puts begin to be refused then lost a held lease in 5 runs of 768, all with 2 s puts: the leader's got through, and the bids did not.
To ask for two puts in a row lost none, but an idle leader took too long to make them.

**Not built.** To credit the time only once the next put has landed would make the clock jump, and so shorten leases that were renewed meanwhile.

**Cost.** Each time that a leader loses its quorum, an abandoned lease gains the time until the quorum is back or the voters have changed.

**Tests.** The stories `TestAHeldKeyLeaseOutlasts...` in test/sim/leaseclock_test.go, with a planted mistake. Those of votes-2 and votes-3 failed with the second attempt.
`TestAnAbandonedKeyLeaseEndsAtALeaderThatServesThroughTheBucket` shows quorum-5, and is marked.

**quorum-5 is fixed.** The earlier attempts asked whether the followers could have taken over, which the leader cannot know. The followers do know something: whether they were paused.
Each Ack now says for how long. The leader notes the time without a quorum in which it saw the head, and adds it to the clock only if every voter that came back had been silent because it was paused.
Voters that were cut off, as in last-1, votes-2 and votes-3, add nothing, and neither does a stall while the bucket is out.

The clock does jump. Renewals count from as far as it may yet jump, so none is shortened, and the jump waits 250 ms for the renewals that sat at the paused nodes.
A holder whose node is paused now loses time as it does when only that node is paused. Three more stories and three planted mistakes are in test/sim/leaseclock_test.go.
The mistake "key leases age at a leader that is cut off" follows the code, and is still caught.

**Seen, and not fixed.** With `-tellings 40`, seed 16 of `TestAHeldKeyLeaseOutlastsACutThatFollowsAStallOfTheFollowers` ended the held lease, and did so too with the added time switched off.
After the cut heals, the leader has a quorum with one follower. The other is dropped, and serves again only 3.5 s later, after a new epoch. The lease of 3 s ages meanwhile.
