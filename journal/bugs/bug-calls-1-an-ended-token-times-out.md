# calls-1: behind a balancer, a write whose token had ended was told `request timed out`

**Found by** an independent test of [edges-4's fix](bug-edges-4-a-balancer-repeats-a-sole-copy.md), which caused it, with real processes.

**How it showed.** A proxy reached the nodes through HAProxy in `mode http`. Of 12 puts with ended tokens, 11 or 12 timed out at once, so their clients would not sign in again.

**Cause.** Most first copies reach another member than was meant, and are turned away. The write is then in doubt, and an ended token cannot resolve it.

**What failed.** To leave no doubt after such a copy. A further test (last-3) had a put applied twice by that, since a balancer that retries may have given the copy to the right node too.
To mark first copies as repeats has the same hole, by reading.

**Fix.** Once a write has strayed, the proxy tries each write's token before it sends a copy that could be applied. It already did so for a token that it had not seen. All 12 are now told `invalid auth token`, after an expiry or a new password, and last-3 applies its put once.

**Cost.** One more round trip for each write with a token, behind such a balancer only.

**Left.** A write still ends as unknown if it is the first of its proxy to stray, or if its password is set while it is under way. That answer is true.

**Tests.** In internal/server/proxy, `TestAWriteThatABalancerTakesToAnotherMemberIsToldThatItsTokenHasEnded` failed before. `TestAWriteWhoseTokenEndsOnceItHasStrayedIsNotToldToSignInAgain` guards against last-3.
`TestAProxysFirstWriteToStrayIsToldThatItsTokenHasEnded` in internal/server/proxy shows what is left, and is marked as expected to fail.

**Tried after v0.4.0, and lost:** [to know a balancer before the first write](bug-calls-1-knowing-a-balancer-at-once.patch), by an HTTP/2 setting that only a node sends. The marked test then passes.
But a proxy cannot tell a balancer that spreads calls from one that keeps to its node, as a mesh's sidecar does, until a call has strayed. Behind the second kind, 100 writes took 201 calls, where they had taken at most 110.
That is a round trip on every write, to spare one write in a proxy's life an answer that is true.
