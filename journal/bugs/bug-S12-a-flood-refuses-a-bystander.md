# A flood of writes had a bystander's refused

S12

**How it showed.** While one user kept 20,000 small transactions under way at each of three nodes, a sixth of another user's puts got `too many requests`.

**Cause.** A client's share of writes is for each node, and the leader turns away whatever has waited 1.5 s, whoever sent it.

**Fix.** A write that was turned away was not decided, so its node submits it again, for up to 15 s, if its user has under 1,000 puts under way there. An overloaded
leader serves the newest first, so each try has a fresh chance. The leader is unchanged. Having it shed by owner would be exact, and is a change to the core for a bug that ends with its flood.

**Test.** `TestAModestUsersWriteIsSubmittedAgainWhenAFloodHasItTurnedAway` in internal/server/etcdapi. The original reproduction passes.

**Cost.** When many modest users overload a cluster together, their writes wait for up to 15 s before they are refused.

**Attacked.** By reading only. A refusal without a revision comes from a full line before anything was sent, or from a leader for a copy that is no repeat, and a copy is a repeat
whenever an earlier one is unsettled. So nothing is submitted again that may have been applied, and a write that has been refused has no copy left.

**Without users** a bystander at another address was still refused. Its writes are now submitted again too, with three limits, since in a fleet every address is modest.
Its costly writes count as well. A node does it for 4,096 writes at a time, so that an overload by all does not feed itself. And it stops 2 s before the call's deadline, since a refusal says more than a timeout.
Clients that share an address, as behind one proxy, are one client. `TestAModestClientsWriteIsSubmittedAgainInAFloodThoughThereAreNoUsers` failed before, and
`TestWithoutUsersOnlySoManyWritesAreSubmittedAgainAndNoneTooLate` holds the limits. The cost is that in any overload some writes wait for up to 15 s before they are refused.

**Attacked without users** at 710dbe3, with real processes and 32,000 transactions under way. Of 54,850 puts by modest addresses, in one run with cuts, pauses and three takeovers and one with none, none was applied twice,
lost, or applied though refused. With no faults, none of 5,582 without a deadline was refused, and 300 of 2,704 with 5 s were. But so were 1,088 of 2,717 through a proxy that carried nothing else:
it gives a copy as little as 2 s, which leaves the node no time to submit it again.
