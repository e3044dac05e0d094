# ledger-4: A held key lease ended while its leader was cut off

**Found by** an independent check of the promises, with real processes.

**How it showed.** The leader was cut off from its followers for 8 s, early in an outage of the bucket. No renewal was answered. When the cut healed, a lease of 5 s was gone with its key.

**Cause.** The leases' clock ran for as long as the leader lease did. It stopped for renewals that were stuck at the leader, but these waited at the followers.

**Fix.** It also stands still while the leader hears no quorum of the head's voters, and has not seen the head since.

**What failed.** The first form ignored the head. An independent test (quorum-5) kept both followers stalling, and an abandoned lease of 10 s lasted 54 s at a leader that served.
`TestAnAbandonedKeyLeaseEndsAtALeaderThatServesThroughTheBucket` is for that.

**Cost.** Each time that a leader loses its quorum, an abandoned lease gains the time until it next sees the head, which is about a second.

**Test.** `TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffEarlyInAnOutage` in test/sim, with a planted mistake.
