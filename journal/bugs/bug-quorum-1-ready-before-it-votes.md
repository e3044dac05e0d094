# quorum-1: A restarted node was ready before it voted

Found by an independent test of [B4](bug-replication-B4-a-pause-early-in-an-outage.md)'s fix, which caused it. No release had it.

**How it showed.** `/readyz` passed for about one put before the node was a voter. A rolling restart could then stop the next node too soon.

**Cause.** A fit node counted as a spare unless a change of the voters had begun. None has during a rehearsal.

**Fix.** No node counts as a spare while a change is wanted.

**Test.** `TestARestartedNodeIsNotReadyWhileItsVoteIsRehearsed` in test/sim, with a planted mistake.
