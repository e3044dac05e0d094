# tally-8: While nothing could commit, a long lease ends a short one of its stream (open)

**Found by** an independent check of the core, with real processes. 13136ef0 did the same.

**How it showed.** One client held leases of 10 s and 61 s, while the bucket was out and the followers' disks failed. After 65 s it lost the short one.

**Cause.** The long lease was idle, so its renewal waited for a commit, and was answered with what the log left it. Once that had run down there was no answer to give, and the stream's later renewals waited behind it.

**Built, and not yet merged.** In `store.Deadlines`, an idle lease does not age while its renewal waits. If that entry survives, the lease is active and gets its TTL. If it is lost, the successor resumes the clock from before it. So what the lease had left at that entry stays true.

**Weighed.** To let later answers overtake: their order is promised, and proxies rely on it. To stop the leases' clock: etcd's client gives a lease up when no answer comes.

**Even with that,** a stream would wait behind a lease that had under 3 s left when it was renewed, or that is idle and whose end waits for a commit.

That change passed the test below and the model, but the simulation was not run on it. It also needs two tests changed, which a second reader must check: `expectTrue` gives a successor the old leader's clock,
and `TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft` runs until its holder gives up.

**Test.** `TestALongLeaseEndsNoShortOneOfItsStreamWhileNothingCommits` in internal/server/etcdapi is marked.
