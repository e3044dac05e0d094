# replication-R2: An outage of the bucket ended an upgrade early

**Who found it.** An independent test of replication.

**How it showed.** Three upgraded nodes stood by, and two of v0.4.0 voted. After an outage that was longer than a lease, the old leader gave way, and the bucket was converted before the operator had taken that step.

**Cause.** A node held back its petition only while it *stood by*, and it ceased to once the head had stood still for a lease, as it does in any outage. The petition landed when the bucket was back, and only
a message to the leader can withdraw one.

**Fix.** A leader of an earlier release is petitioned only when it is the last of its release, however old its head is. A petition moves only a live leader, so nothing waits longer for a dead one.
Judging the head's age by successful reads was the other idea. It would have left a race between the first read after the outage and the leader's first put.

**Test.** `TestALeaderOfAnEarlierReleaseThatHasVotersIsNotPetitioned` in internal/replication/protocol. The original script passes.

**Cost.** None. The rule applies only under a head of format 11 or 10.
