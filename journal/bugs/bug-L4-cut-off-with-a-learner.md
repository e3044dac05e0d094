# L4: a leader that was cut off with a learner kept the majority out

**How it showed.** Of six nodes, the leader and one learner were cut off from the rest, and both sides reached the bucket. Unless the four took over within a second, they never served again while the cut lasted.

**Cause.** The two are as many as a quorum, so the leader made them the only voters. It stepped down when the four petitioned, but they could get no seal.

**Fix.** Three rules, in `protocol/giveway.go`. None bears on safety: they only delay a change of voters, empty them, or name a successor.

1. For three seconds after most nodes fall silent, a leader without a quorum keeps the voters.
2. If the petitions come later, it empties the voters before it steps down.
3. It names one of the petitioners as its successor.

**What would not do.** Never choosing voters from a minority. A leader cannot tell a node that is cut off from one that was replaced long ago.

**Tests.** `TestALeaderThatIsCutOffWithALearnerLeavesTheVotersToTheMajority` and `TestAMinorityThatHasAllTheVotesGivesThemUp`, in `test/sim`, failed before. Each rule has a planted mistake.
With this, L5, L6 and L7, seeds 77,000,001 to 77,050,000 passed.

**Cost.** When most nodes really have died, writes confirm through the bucket for up to three seconds longer.
