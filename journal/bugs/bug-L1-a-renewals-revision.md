# L1: a renewal at a revision by which its lease was gone

**How it showed.** The answer to a keep-alive had a positive TTL, and in its header a revision by which the lease had been revoked and its keys deleted.

**Cause.** The header was made when the answer was sent. etcd reads the revision first, for this very reason.

**Fix.** Each batch of renewals notes the node's revision before it begins.

**Test.** `TestARenewalDoesNotSucceedAtARevisionByWhichItsLeaseWasRevoked`, which failed before.

**Cost.** None.

**Attacked.** By reading, and the test fails with the fix turned off. A batch that is repeated takes all later ones with it, so the revisions on a stream never go back.
