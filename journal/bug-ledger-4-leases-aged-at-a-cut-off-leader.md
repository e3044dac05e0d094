# ledger-4: A held key lease ended while its leader was cut off

**Found by** an independent check of the promises, with real processes.

**How it showed.** The leader was cut off from its followers for 8 s, early in an outage of the bucket. No renewal was answered. When the cut healed, a lease of 5 s was gone with its key.

**Cause.** The leases' clock ran for as long as the leader lease did. It stopped for renewals that were stuck at the leader, but these waited at the followers.

**Fix.** It also stands still while the leader hears no quorum of the head's voters.

**A bug of that fix, quorum-5, is open.** An independent test kept both followers stalling, and an abandoned lease of 10 s lasted 54 s at a leader that served.
`TestAnAbandonedKeyLeaseEndsAtALeaderThatServesThroughTheBucket` is marked.

**Tried, and undone.** The clock ran if the leader had seen the head since. A further test (last-1) then refused puts, so that no follower could take over, and a held lease ended. That is worse than a late expiry.
To run it only after a put has landed is left to try.

**Cost.** Each time that a leader loses its quorum, an abandoned lease gains the time until the quorum is back or the voters are emptied.

**Test.** `TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffEarlyInAnOutage` in test/sim, with a planted mistake.
