# store-D7: in an outage, reads that need no bucket waited behind those that do

**Found by** an independent test of the store and its history.

**How it showed.** The bucket was silent, and 64 lists of old revisions waited for it. A list of 6,000 keys, one revision before the present, had no answer after 30 s.

**Cause.** All costly reads that name a revision shared one queue, and a read keeps its turn while it waits for the bucket. So it was with the two bounds on readers' buffers, which readers of the backlog need too.

**Fix.** A read has a queue of its own if all that has changed since its revision is in memory or in the backlog. Where a bound on buffers is full, a reader of the backlog alone takes a spare share.

**Not covered.** A read in the new queue still keeps its turn if it needs a large value that only the bucket has, as a read of the present does in its own.
By reading, a revision in the backlog that the index has no room for still waits for `searching`.

**Cost.** Twice as many reads of the past may run at once, and in an outage the buffers of two more readers may be in use.

**Tests.** `TestAListThatNeedsNoBucketDoesNotWaitBehindThoseThatDo` in `internal/server/etcdapi`, and `TestAReaderOfTheSpillDoesNotWaitBehindReadersOfTheBucket` in `internal/storage/history`.
