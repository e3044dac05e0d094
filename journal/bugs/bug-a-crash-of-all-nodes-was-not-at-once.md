# A test's crash of all nodes was not at once

**Found by** `.ci/run` on 071e0cc2, in `TestTheWayBackKeepsWhatWasConfirmedBeforeACrash/v0.2.0`.

**Cause.** The test killed the nodes one by one, 25 ms apart, with the leader last. The leader saw its followers die, and put a head without voters. So no write was only on the disks, which is the test's premise, and the upgraded nodes rightly served instead of asking for the earlier release.

**Fix.** It pauses all nodes before it kills any, as test/recovery does. Its checks are the same.
