# ledger-4: A held key lease ended while its leader was cut off

**Found by** an independent check of the promises, with real processes.

**How it showed.** The leader was cut off from its followers for 8 s, early in an outage of the bucket. No renewal was answered. When the cut healed, a lease of 5 s was gone with its key.

**Cause.** The leases' clock ran for as long as the leader lease did. It stopped for renewals that were stuck at the leader, but these waited at the followers.

**Fix.** It also stands still while the leader hears no quorum of the head's voters.

**A bug of that fix, quorum-5.** An independent test kept both followers stalling, and an abandoned lease of 10 s lasted 54 s at a leader that served.

**Tried, and undone.** The clock ran if the leader had seen the head since. A further test (last-1) then refused puts, so that no follower could take over, and a held lease ended. That is worse than a late expiry.

**Fix of quorum-5** (`goesOnAlone`). The clock runs without a quorum only if the leader's newest head was put without one, the next put is not overdue, and the head has been seen in the last three seconds.
That put must have been sent after the followers had time to bid. The finder's lease of 10 s now lasts 20 s (12 s with 13136ef0), and last-1's held lease stays.

**What failed.** At first any such put counted. A sweep of the moment at which puts begin to be refused then lost a held lease in 5 runs of 768, all with 2 s puts: the leader's got through, and the bids did not.
To ask for two puts in a row lost none, but an idle leader took too long to make them.

**Not built.** To credit the time only once the next put has landed would make the clock jump, and so shorten leases that were renewed meanwhile.

**Cost.** Each time that a leader loses its quorum, an abandoned lease gains the time until the quorum is back or a put has landed. If an outage begins after that put, the clock runs until the leader notices, for about three seconds. Without voters it runs for longer.

**Tests.** `TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffEarlyInAnOutage`, `TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffWhilePutsAreRefused` and `TestAnAbandonedKeyLeaseEndsAtALeaderThatServesThroughTheBucket` in test/sim, with planted mistakes.
`TestAnAbandonedKeyLeaseEndsOnTimeThoughBothFollowersKeepStalling` in test/sim shows what is left of quorum-5, and is marked as expected to fail.
