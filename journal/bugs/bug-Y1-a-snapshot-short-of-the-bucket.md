# Y1: a halted node saved a snapshot that fell short of the bucket

**How it showed.** In an attack on the fix of [O6](bug-O6-the-last-copy.md). A write was confirmed through the bucket while a follower was cut off. The leader came back with an empty disk, the chunks were deleted before
it had restored, and both nodes halted. The follower then saved a snapshot without that write, and said nothing.

**Cause.** It compared only the nodes' logs. A write that the bucket confirmed need be in none of them.

**Fix.** Each node also answers with the newest flushed tip that it knows of, and a node refuses if that is beyond its own log. An operator can accept the loss as before.

**Test.** `TestAHaltedNodeSavesNoSnapshotThatFallsShortOfAHeadThatAnotherHasSeen` in test/recovery, which failed before.

**Cost.** A field in the message Halt, within the peer transport's version 5.

**Attacked.** By reading, which found nothing at first. A later review found [N1](bug-N1-a-snapshot-of-the-second-branch.md).
