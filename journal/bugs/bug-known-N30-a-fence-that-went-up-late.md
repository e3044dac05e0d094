# known-N30: a fence could go up after the switch was called off

**Found by** [a second reader of the live import](../733-breaking-backup-undo-and-the-live-import.md), who did not try it. It was shown with a stand-in for etcd, and not with etcd itself.

**Cause.** The request to raise the fence had a timeout. A member that froze with it could carry it out after the others had lifted nothing. Neither side would then take writes.

**Fix.** That request has no timeout, and its connection no pings. The fence is lifted at the pause limit, and again once the request has been answered or its process has ended. If the command is interrupted meanwhile, it says what may still happen.

**Cost.** The command waits for as long as that member is frozen. etcd's other members serve.

**Test.** `TestAFenceThatGoesUpAfterTheSwitchWasCalledOffIsLiftedToo`.
