# known-N38: A node was not ready a minute after the bucket had returned

**Open.** Seen once, in the simulation, and not reproduced.

**How it shows.** Its slow restore began again. `go test ./test/sim -run TestGuestSeeds -seed 790290` was run once more, and passes. That shows no fix.

**Cause.** Unknown.

**Test.** None.
