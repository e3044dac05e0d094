# T1: a follower mixed up two winners of one epoch

**How it showed.** In a story. A bid was slow, a rival won and served, the older head was put back, and the slow bid landed on it. A learner heard the second winner first,
whose log had a write that the first had given up. It then heard what the first had committed, and showed that write: two histories.

**Cause.** An Append was checked for its epoch, and not for its sender.

**Fix.** A node ignores an Append from anyone but the leader that it follows in that epoch, or the holder that its head names. That never happens unless a head was put back.

**Test.** `TestAFollowerDoesNotMixUpTwoWinnersOfOneEpoch`, which failed before, and a planted mistake.

**Cost.** None.

**Attacked** by reading only: relayed Appends keep their leader as the sender, and a new epoch forgets the source.
The 3,000 runs of [a search](bug-N3-a-halt-without-a-trace.md) that put heads back among kills, pauses and partitions showed no second history and no panic, but were not aimed at this case.
