# edges-4: behind a balancer that retries, a compare failed, and the write was then applied

**Found by** an independent test of the clients, with real processes.

**How it showed.** HAProxy's link to a follower stalled, so it also sent a transaction of package `client` to the leader, where its compare failed. The key was deleted, the link healed, and the first copy made it.

**Cause.** A first copy is marked as the sole one, so that a failed compare takes no entry in the log. The balancer repeated the mark.

**Fix.** Each call [names the member that it is meant for](bug-edges-1-another-cluster-behind-a-balancer.md), and any other turns a sole copy away. The client then sends a repeat, which every node takes.

**Cost.** Behind a balancer that spreads one connection's calls over the nodes, most writes take a second round trip, and their failed compares are logged and count against the budget of ids.
In an overload, or without a leader, such a write is repeated or ends as unknown, where it would have been refused.

That fix caused [calls-1](bug-calls-1-an-ended-token-times-out.md).

**Still open** if both copies reach one node, or two proxies. To log every failed compare would mend that, but those of a busy user would use up the ids that are remembered, with no balancer at all. A write under `WithID` has no mark, and is safe.

**Tests.** In internal/server/proxy, `TestACopyThatABalancerAlsoTakesToAnotherNodeDoesNotContradictItsAnswer` failed before. `TestACopyThatABalancerTakesToOneNodeTwiceDoesNotContradictItsAnswer` is marked.

**Fixed** after v0.4.0: see [931](../931-calls-through-a-balancer.md). A sole copy carries a ticket, which one process takes once. The marked test passes, and `TestACopyThatABalancerSendsAgainIsNotAppliedAtTheSameNodeOrAtAnotherProxy` sends the very same bytes again.
