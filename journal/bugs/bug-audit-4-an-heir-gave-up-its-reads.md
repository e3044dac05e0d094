# audit-4: An heir gave up its reads after the outage lease

**Found by** an independent check of the promises, with real processes.

**How it showed.** An heir led through an outage, past the end of the outage lease. Its followers stalled for 5 s, it stepped down, and no node answered a linearizable read until the bucket was back.

**Cause.** An heir stays bound until its claim is announced, and a bound leader without a quorum steps down after three seconds. But no voter could take a turn any more.

**Fix.** Such a leader stays for as long as it has its read lease (`stranded`). To let it shut the line would have changed a rule that bears on safety, where this only delays a step down.

**Cost.** If its voters have restarted, it gives its seal after a lease, and not after three seconds. `cairn_succession_open` still stays 1 until the claim lands.

**Test.** `TestAnHeirsReadsOutlastAStallOfItsFollowersAfterTheOutageLease` in test/sim failed before.
