# replication-R4: after some 55 short failovers, succession is off for good (open)

**Found by** an independent test of replication, on 7e9f140d. Every node is ready, and the line stays shut until the voters change or somebody bids.

**Cause.** The line shuts when fewer than 18 of the award's 99 epochs are left, and a leader's ordinary puts make no new award.

**Not tried.** A leader with a working bucket should renew the award while the line is shut. Awards bear on safety, so test/model/succession must have that first.

**Test.** `TestTheLineOfSuccessionOutlastsAnyNumberOfShortStalls` is marked.
