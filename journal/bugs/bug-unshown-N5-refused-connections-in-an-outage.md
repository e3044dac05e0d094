# unshown-N5: in an outage, a second of refused connections stopped writes

**Found by** an independent check of the promises, as [tallow-2](bug-tallow-2-refused-connections-in-an-outage.md), and shown again on 7e9f140d by a test of the known cases. A caretaker had mended only the reads.

**How it showed.** With the bucket out, a forwarder before the live leader was down for a second. Three healthy nodes confirmed 0 of 19 puts in a minute, and went on only with the bucket.

**Cause.** A refused connection counted as the leader's death, so the followers sealed without trying the bucket. A seal cannot be undone.

**Fix.** A refusal spares the trial only while the leader's heads have been coming as often as before: until the last gap between two, or a second if that is more, and half a second have passed. It spares it too once the refusals have lasted three seconds: see [seams-1](bug-seams-1-a-restart-after-the-leaders-death-in-an-outage.md). A leader that has resigned or restarted needs none, as before.

| option | why not |
|---|---|
| Always make the trial | Every failover after a kill would take one more put: about 0.11 s on 0.18 s, and 2 s on 2.5 s behind a slow bucket. It would still leave a bucket that fails just after the trial. |
| A fixed two seconds since the last head | Behind puts of 2 s, and on an idle cluster, whose head changes every 5 s, most failovers would pay for the trial. |
| Seal at once, and bid after the trial, lifting the seals if it fails | The bid waits for the trial all the same. |

**Still open.**

- The refusal comes within about two seconds of the outage's start, or six on an idle cluster. Nobody can yet know of the outage without a trial.
- The refusals last for over three seconds.
- The bucket refuses only listings, and the leader pauses ([tallow-3](bug-tallow-3-a-pause-while-listings-are-refused.md)). The trial would have to list too. Reading the records takes a second trip when the other voter's trial has just changed one, so it needs a new request that only lists. That was not built.

**Tests.** `TestWritesGoOnThoughConnectionsToTheLeaderAreRefusedInAnOutage`, busy and idle, failed before, and catches a planted mistake. The two open cases have marked tests beside it.

**Cost.** A kill costs one more put if the head was over half a second late just then, as in the first seconds after the bucket has become slow.
