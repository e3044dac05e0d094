# K51: package `client` passed on a TTL that was no longer true (open)

**The fix below was undone,** with its tests and the changed rule: see [latches-2](bug-latches-2-package-client-gave-up-live-leases.md).

**Found by** a second reading of [known-N40](bug-known-N40-a-slow-answer-has-too-long-a-ttl.md), whose proof does not cover a client that runs in the holder.

**How it showed.** The answer to a renewal was slow on its way, and the lease ended before its TTL had passed at the holder.

**Cause.** A holder counts from when it gets the answer, and a node allows 200 ms for the way.

**Fix.** A node that has held a renewal says for how long, as the answer's allowance. The package times the round trip. Beyond the allowance it renews again, and if the answers are still late after two seconds, or a quarter of the TTL, it takes the excess off the TTL. It never turns a live lease's TTL into 0.

**Options and wrong guesses.** To take off the whole round trip was tried before, and ended leases that a node had held through a failover. To renew again without an allowance would double the renewals just when the leader is slow.

**What is left.** Stock clients, for which the proof stands, and the TTL in a grant's answer.

**Tests.** `TestALeaseLastsItsTTLFromWhenTheClientPassesOnASlowAnswer` in client failed before. `TestARenewalThatItsNodeHeldKeepsItsTTL` is the case that sank the earlier attempt.

**Cost.** A look at the clock for each renewal, at both ends. On a path whose round trip is always over half a second, each renewal is repeated for those two seconds, and is then told a second less. A node of v0.5.0 names no allowance, so the same goes for what it holds that long.

**A test that changed.** The first version shortened the second late answer, and `TestRoutesRideOutARandomMixOfFaults` was told 19 s of 20 on starved cores. Two slow round trips in a row are too ordinary, hence the two seconds.
A shorter TTL is still right if the way stays slow for longer, since the client cannot tell in which direction. So the bare stream in test/faults/load now allows one on the package's routes alone,
if its own clock shows over 2.5 s, and by no more than that time. It still records the whole TTL, which the lease must last.
