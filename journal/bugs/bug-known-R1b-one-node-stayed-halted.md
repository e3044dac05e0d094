# known-R1b: One node stayed halted while the others served

**Found by** an independent test of [R1](bug-R1-a-head-that-is-put-back.md)'s third fix.

**How it showed.** A node saw a bid land on a head that was put back. The next head that it saw was of an epoch that neither it nor that bid knew, and it stayed halted until it was restarted.

**Cause.** A mark cannot tell which branch a later epoch is of, and the node had nothing else to go by.

**Fix** (`rejoinIfWhole` in `protocol/halt.go`). It asks the history, as a node that starts does. It goes on if that epoch has flushed an entry, the records have nothing against its head, and its chunks have all that the node knows the first branch to have committed.

**Cost.** A few reads a second at such a node. One that is cut off until those entries are past the retention must still be restarted.

**Tests.** `TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneSeesOnlyALaterEpoch` and `TestAFirstWinnerStaysHaltedThoughTheSecondBranchHasOvertakenIt` in test/sim, each with a planted mistake. It has no model, and was not run with real processes.
