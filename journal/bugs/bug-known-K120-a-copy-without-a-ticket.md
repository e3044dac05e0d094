# K120: a write of a v0.4.0 client was applied after its compare had failed

**Found by** reading the journal: [931](../931-calls-through-a-balancer.md) left older clients without protection.

**How it showed.** A balancer that ends HTTP/2 delivers one copy twice to one node or proxy. The first is told that its compare failed, which is not logged, and the second is applied.

**Cause.** A sole copy that had no ticket was let in at the member that it named, any number of times.

**Fix.** A write that names an addressee and has no ticket is a repeat, at a node and through a proxy, so its failed compare is logged. That replaces the check of the member.

**Options and wrong guesses.** To turn every such copy away would have put each write of those clients in doubt, and moved them to another node.

**What is left.** A client of v0.4.0 names no encoding, so an etcd behind its balancer serves it. No node sees that call, so only upgrading the client ends it.

**Tests.** `TestACopyWithoutATicketThatABalancerSendsAgainDoesNotContradictItsAnswer` in internal/server/proxy failed before, at a node and at a proxy.

**Cost.** For clients of v0.4.0 only, a failed compare takes an entry in the log, and a write that meets an overload is repeated where it was refused.
