# known-N33: in a flood, a renewal was told 9 s of 10 (open)

**Found by** the promise checker, once. Its rule demands the whole TTL, and the guarantee allows less if trips to the leader keep taking over 2.3 s.

**Cause.** The leader adds at most 2.5 s to a lease, since a successor must allow for that unseen. A node takes any more off the TTL, so the answer is true.
Trips of 2.6 s give just that answer in a test. That they were the cause in the flood is still only likely.

**Not tried.** A larger margin lengthens every lease at a failover, and only moves the bound.

**Test.** `TestARenewalGetsItsWholeTTLThoughTripsToTheLeaderAreSlow` in internal/server/etcdapi is marked, and takes `-known`.
