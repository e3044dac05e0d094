# quorum-4: On a slow bucket, a node with short stalls never got its vote

Found by an independent test of [B4](bug-replication-B4-a-pause-early-in-an-outage.md)'s fix, which caused it. No release had it.

**How it showed.** Puts took 2 s, and a restarted follower stalled for 0.7 s every 2.2 s. Its seat stayed empty.

**Cause.** It takes more to lose a vote than to be denied one, but that held only once the change had begun. So each stall ended the rehearsal.

**Fix.** A node that is wanted as a voter is judged as one.

**Test.** `TestANodeWithShortStallsGetsItsVoteThoughPutsAreSlow` in test/sim, with a planted mistake.
