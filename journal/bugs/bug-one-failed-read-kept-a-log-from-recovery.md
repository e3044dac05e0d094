# One failed read kept a set-aside log from a recovery

**Found by** `.ci/run` on 071e0cc2, in `TestARecoveryKeepsTheBacklogOfNodesThatHaveFollowedAClone`. No release had it.

**Cause.** A node that refuses its bucket first saves there what it has set aside. It read the head for that with one attempt, which the emulator answered with a 500. The node exited without saving, and a recovery would have lacked its entries. They stayed on its disk.

**Fix.** It reads with `CurrentHead`, which retries. `SaveLog` already did.

**Test.** The test of `saveAside` in package node now fails the first get.
