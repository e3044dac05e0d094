# ledger-5: every node was ready while the bucket had none of an outage's writes

**Found** by an independent check of the promises. After an outage with 6 MB of writes, and a bucket that came back at 500 kB/s, `/readyz` passed for 31 s while the head was at revision 1 of 61. That broke promise 141.

**Cause.** Readiness counted only the backlog that had been spilled, and only whole chunks are.

**Fix.** Each node notes the last entry that was confirmed while the bucket was in trouble. A leader is not ready until the head has reached it, and tells the others.

That first missed an outage of a second or two, which `/readyz` names before the protocol counts its puts as failing. The test found that by chance.

**What that left.** A process that starts after the outage has noted nothing. With a crash of all three nodes added to the script, they were ready 20 s too early. And a quiet cluster stayed unready until its next flush, however long `--flush-interval` was.

**What failed for that.** A node began by noting the end of its log, and a follower went by its own note too. That test passed. But with a long `--flush-interval` no node was ready for that long after a crash, and two tests of test/recovery failed. It needs a new leader to flush what it inherits at once.

**Second fix.** No node is ready until the head's tip is of the present epoch, so that the bucket has all that the leader inherited. That needs no memory and no message, and holds under a leader of 13136ef0 too.
Once the bucket works, a leader flushes what readiness waits for, without waiting for the interval.

The test of a short outage then failed by chance: a follower saw the outage end before its leader had told of it. It now goes by its own note until it has heard all that the leader had said 2 s later.

**Cost.** After a takeover or an outage, one chunk and one head are put early, and the nodes are ready when those have landed. Under a leader of 13136ef0 they wait for its first flush.

**Tests.** `TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAnOutage`, and the four after it, in test/e2e.
