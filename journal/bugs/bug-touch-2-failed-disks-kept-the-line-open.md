# touch-2: With the line of succession open, failed disks stopped reads though the bucket was well

**Found by** an independent test of [the disk lease](bug-audit-3-voters-without-their-volumes.md), with real processes. That fix caused it.

**How it showed.** With `--succession always`, both followers' disks failed for 25 s in an idle cluster. No read or renewal was answered, and every health check passed.

**Cause.** The voters could not vouch, and a bound leader may not ask the head. Nothing shut the line, since `wantsLine` did not look at the disk leases.

**Fix.** The leader shuts the line, which needs no disk, once no quorum has had disk leases for 1.5 s. While the bucket ails it waits 6 s, since the line is then worth more.
It keeps the line only if the head does not answer either, and in just that case it says that it does not serve.

**Cost.** Reads pause once, for about 2 s. Until the voters change they then go by the head, which took up to 3.9 s with a second for each request.
Disks that take over 1.5 s for each sync make the line shut and open by turns.

**Test.** `TestFailedDisksShutTheLineSoThatTheHeadVouches` in test/sim.
