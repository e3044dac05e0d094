# ledger-1: With `--succession`, a stall after the outage lease had ended stopped all reads

Found by an independent check of the promises.

**How it showed.** The outage lease had ended, and the leader paused for 0.6 s. No node answered a linearizable read until the bucket was back.

**Cause.** The line stayed open. The voters sealed out the leader for an heir that could not commit its opening entry.

**Fix.** A voter whose times have run out [takes no turn](bug-outages-P2-an-heir-that-was-away.md). The leader shuts the line when the outage lease ends, and the status says so.

**What is left.** If the lease ends in the few round trips between an heir's seals and its first commit, reads still stop. A seal cannot be undone, as in [K1](bug-K1-a-hiccup-in-an-outage.md).

**Test.** `TestReadsGoOnThoughTheLeaderStallsAfterTheOutageLeaseHasEnded` in test/sim.
