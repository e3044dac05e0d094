# F15. Without users, a flood still had a modest proxy's writes refused

**Found** by a tester of the fix of S12. While two other addresses flooded the leader, 1,088 of 2,717 puts through a proxy that carried nothing else got `too many requests`. Of those sent directly without a deadline, none did.

**The cause.** A node submits a modest address's write again only with 2 s left to be refused in. Each of a proxy's copies has a time limit of about that, of which the leader's line takes 1.5 s. The proxy passed the refusal on.

**The fix.** The proxy tries again by a node's rule: while it has at most 1,000 writes under way, for 15 s, and only if its caller has time for another copy.
`TestAModestProxysWriteOutlastsAFloodIfItsCallerHasTime` in internal/server/proxy failed before. `TestAWriteIsTriedThroughAFloodOnlyWhileFewAreUnderWayAndNotForEver` in internal/failover has the bounds.

**Its cost.** If many modest proxies overload the leader together, their callers hear of it up to 15 s later, and the leader gets their copies meanwhile. That case was not measured.

**Turned down:** having a node drop its margin for a write with an id. Copies would then time out, and a clear refusal would become an unknown outcome.

**Attacked** by a tester of the fix, on real nodes. In the same flood none of 3,208 puts through the proxy was refused, and the check of the answers passed.
