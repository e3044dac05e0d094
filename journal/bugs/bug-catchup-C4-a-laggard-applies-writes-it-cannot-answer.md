# catchup-C4: a node that is far behind applies its clients' writes, and answers none

**Found by** an independent study of catching up, on v0.5.0. It is open, as known issue 4.

**How it shows.** Of 105 puts with a timeout of 2 s, none was answered and all took effect.

**Cause.** The node forwards each write, and the answer waits for its own stream. `stall.observe` notices only a node that does not move at all.

**What was tried.** In a trial build the node turned its clients away, and 10 took effect. It is not merged.

**Test.** `TestANodeThatIsFarBehindAppliesNoWriteThatItCannotAnswer` in test/sim is marked. It asks the replica, so a cure in package node alone would need another test.
