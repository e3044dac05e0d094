# quorum-2: The voters do not change while the bucket refuses listings

**Open.** **Found by** an independent test of the fixes, with real processes. 13136ef0 passes it.

**How it shows.** Gets and puts work, and listings fail. A voter dies, and no learner takes its seat. When a second dies, the cluster stops until listings work again.

**Cause,** by reading. Since [N10's fix](bug-known-N10-a-head-put-back-twice.md), each change of voters is announced with a listing of the records. [N13's](bug-known-N13-a-rollback-with-the-records.md) adds one of the chunks.

**Why those fixes stay.** Without them a rollback loses confirmed writes. This loses none, and a takeover has always needed a listing.

**Left to try.** Get the known nodes' records by name. That would miss a rival of which the leader has never heard. Nothing was built.

**Test.** `TestALearnerTakesAnEmptySeatThoughTheBucketRefusesListings` in test/sim is marked.
