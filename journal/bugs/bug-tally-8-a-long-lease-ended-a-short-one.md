# tally-8: While nothing could commit, a long lease ended a short one of its stream

**Found by** an independent check of the core, with real processes. 13136ef0 did the same.

**How it showed.** One client held leases of 10 s and 61 s, while the bucket was out and the followers' disks failed. After 65 s it lost the short one.

**Cause.** The long lease was idle, so its renewal waited for a commit, and was answered with what the log left it. Once that had run down there was no answer to give, and the stream's later renewals waited behind it.

**Fix.** In `store.Deadlines`, an idle lease does not age while its renewal waits. If that entry survives, the lease is active and gets its TTL. If it is lost, the successor resumes the clock from before it. So what the lease had left at that entry stays true.

**Weighed.** To let later answers overtake: their order is promised, and proxies rely on it. To stop the leases' clock: etcd's client gives a lease up when no answer comes.

**Cost.** None is known.

**Left.** A stream still waits behind a lease that had under 3 s left when it was renewed, or that is idle and whose end waits for a commit.

**Two tests changed,** and a second reader checked them. `expectTrue` gave a successor the old leader's clock, which no successor has. It now tries one at every entry that may be the last to survive, with that entry's clock.
`TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft` ran until its holder gave up, which it no longer does, so it holds for a minute. That had made it less strict: it missed a promise of 1.5 s too much. So it now also compares each answer with what the lease had left, at ten phases of a second.
The simulation's stories took any long enough promise for a confirmation, and so missed the planted mistake "inherited key leases go idle at once". They now count no pending answer.

**Test.** `TestALongLeaseEndsNoShortOneOfItsStreamWhileNothingCommits` in internal/server/etcdapi failed before. The model in test/model has the pending answer's promise, and the simulation a planted mistake.

**Still open.** `TestALeaseThatIsRenewedLateEndsNoOtherOfItsStreamWhileNothingCommits`, beside that one, is marked. Such a lease has no true answer until something commits, and the answers must keep their order. No further fix was tried.

**Narrowed.** The time left was rounded down twice, which is why an answer of under 3 s cost its holder more than it gained. It is now rounded once, and any whole second is told.
The test above passes and is unmarked. `TestALeaseThatIsRenewedLateIsKeptThoughItsCommitIsSlow` shows that etcd's client keeps a lease on such answers.

**What is left has no true answer.** Take a lease with under a second left, whose renewal is logged and uncommitted. If that entry is lost, the successor ends the lease within the second, so any TTL of 1 or more is false.
If it survives, the lease lives, so 0 is false. The same holds, the other way round, for an uncommitted expiry. Only a commit tells the two apart, and answers keep their order.
A successor that ended no lease in its first second would make a TTL of 1 true, but then leaders that each last under a second would end none, and the expiring lease would still wait.
`TestALeaseThatIsRenewedInItsLastSecondEndsNoOtherOfItsStreamWhileNothingCommits` is marked.
