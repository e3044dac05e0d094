# seams-1: a restart after the leader's death in an outage kept the cluster down

**Found by** an independent test of the fix for [unshown-N5](bug-unshown-N5-refused-connections-in-an-outage.md), which had caused it. v0.5.0 does not have it.

**How it showed.** The bucket was out, the leader was killed for good, and 8 s later a follower restarted with its disk. Once the bucket was back, there was still no leader until the dead node returned.

**Cause.** The followers now waited for a trial, which cannot pass in an outage. So nobody had sealed before the restart, and a restarted process cannot seal for its voter. We had thought that nothing was lost by waiting, since no bid could land.

**Fix.** Refusals that have lasted three seconds need no trial. That is as long as v0.5.0 was exposed to such a restart. A whole lease would have cost a live leader nothing, since it has stopped by then, but would have left this case worse than in v0.5.0, and this one does not end by itself.

**Test.** `TestATakeoverEndsThoughAVoterRestartsInTheOutageInWhichTheLeaderDied` failed before, and catches a planted mistake.

**Cost.** A live leader whose address refuses connections for over three seconds of an outage is still sealed out, and writes wait for the bucket.
