Mended by [582](../582-the-stalls-that-a-takeover-reaches.md).

# F104: With two voters, a follower that cannot hear the leader can depose it

**Found by** seed 72072876 of the simulation, one of 100,000.

**How it shows.** Of two nodes, the follower stopped hearing the leader, which still heard it. The follower won the lease 1.9 s later, and served alone. The old leader could no longer be heard, and served nobody. Nothing was lost or wrong.

**Cause.** Such a follower waits for as long as a live leader needs to drop it. That allows for two puts, but since [R1](bug-R1-a-head-that-is-put-back.md) each head without a quorum must be announced too, and here two went first.
The seed allows 0.83 s for the puts, at 150 ms a request. A real node allows 2.5 s. [R10](bug-R10-a-third-bid.md)'s trial before the end of that wait took one put's time from it.

**Why it is open.** It was found too late, and no fix was built. To wait longer would break the limit of the story of a silent leader with two voters. What is left to try is that the leader drops the voter in its first head.

**Test.** `TestAFollowerThatCannotHearItsOnlyOtherVoterDoesNotDeposeIt` in test/sim, marked, runs that seed.
