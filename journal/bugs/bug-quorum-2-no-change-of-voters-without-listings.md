# quorum-2: The voters do not change while the bucket refuses listings

**Found by** an independent test of the fixes, with real processes. 13136ef0 passes it.

**How it shows.** Gets and puts work, and listings fail. A voter dies, and no learner takes its seat. When a second dies, the cluster stops until listings work again.

**Cause.** Since [N10's fix](bug-known-N10-a-head-put-back-twice.md), each change of voters was announced with a listing of the records. [N13's](bug-known-N13-a-rollback-with-the-records.md) added one of the chunks. The rehearsal of a change made both too.

**Fix** (`vouchedSinceTold`). If the head is in place and the records have not come a moment later, the leader asks its voters. A quorum that has not sealed *after its record has landed* shows that any rival will bid later, and so find that record.
N10's shortcut went by a quorum that had answered *before* the record landed, and is still one of the model's mistakes. The rehearsal lists only if no quorum answers, or the change leaves no voters.

**A bug of that fix, votes-1.** An independent test had listings hang. The leader asked its voters only once a listing had failed, and by then it had given way to a node that could not list either. One follower's pause so stopped all service.
It now goes by the time. `TestALeaderOutlastsAFollowerThoughTheBucketAnswersNoListing` failed before.

**Not built.** To get the known nodes' records by name would miss a rival of which the leader has never heard.

**Cost.** A round trip to the voters, if a listing is late. A takeover, and a leader without a quorum, need a listing as they always have.

**Tests.** `TestALearnerTakesAnEmptySeatThoughTheBucketRefusesListings` and `TestALeaderThatCannotListGoesByNoHeadThatWasAwayForAMoment` in test/sim, each with a planted mistake. The model of announcements has the new step, with any number of rollbacks.
