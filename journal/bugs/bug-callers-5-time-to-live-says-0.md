# callers-5: `LeaseTimeToLive` said 0 of a live lease

**Found by** an independent test of the clients, with real processes.

**How it showed.** A revocation was slow to commit, and never did. Meanwhile a renewal said 10 s, and `LeaseTimeToLive` 0.

**Cause.** The leader answered from the end of its log, where the lease was gone. The node found it alive, and fell back on the expiry that was logged at the grant.

**Fix.** The leader answers for the lease as it is committed. If an uncommitted end has made it forget that lease's deadline, the answer is pending, as a renewal's may be, and the node asks again.

**Cost.** While writes have stopped, that call can time out for a lease whose expiry, or whose new grant, is waiting to commit.

**Tests.** `TestALeasesTimeLeftShowsNothingOfAnEndThatHasNotCommitted` in internal/kv/store and `TestTimeToLiveWaitsForTheLeaderToKnow` in internal/server/etcdapi failed before.
