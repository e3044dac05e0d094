# tallow-1: A leader steps down while the bucket refuses gets, and nobody serves

**Found by** an independent check of the promises, with real processes.

**How it showed.** The bucket refused every get, and took puts. No node failed. In 2 of 5 runs, writes and linearizable reads stopped until the run ended. Nothing was lost.
A total outage was survived. 13136ef0 passed its one run, which is too few to tell. It breaks promise 34.

**Cause,** from the log and the code. The leader gives way in `reasonToGo`, since its followers count as reaching the bucket when the puts of their records land. They cannot read either, so no takeover ends.
The guess at what sets it off is a put of the head that is answered with an error. With real processes, losing the leader's replies for 2 s did not (0 of 3).

**No fix was built.** It was found too late to test a change of the protocol. To try: count a follower as reaching the bucket only if it can also read the head.

**Test.** `TestReadsGoOnThoughAPutOfTheHeadLosesItsAnswerWhileGetsAreRefused` in test/sim. There one put that lands and times out is enough. Whether the real runs began so is not confirmed.

## The ending

**Fixed.** Once a put of its trial has landed, a follower also reads the records and the head, as a winner must. It tells the leader that it reaches the bucket only while those reads are answered.
The test is no longer marked, and has a planted mistake.

The first form asked that of every handover. Two stories then failed, in which a winner that cannot read the records never gave way, and so never found that the head was lost. A winner that serves nothing loses nothing by giving way, so only a leader that serves asks for the reads.
