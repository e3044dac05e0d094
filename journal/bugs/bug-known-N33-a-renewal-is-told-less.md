# known-N33: in a flood, a renewal was told 9 s of 10 (open)

**Found by** the promise checker, once. Its rule demands the whole TTL, and the guarantee allows less if trips to the leader keep taking over 2.3 s.

**Cause.** The leader adds at most 2.5 s to a lease, since a successor must allow for that unseen. A node takes any more off the TTL, so the answer is true.
Trips of 2.6 s give just that answer in a test. That they were the cause in the flood is still only likely.

**Not tried.** A larger margin lengthens every lease at a failover, and only moves the bound.

**Test.** `TestARenewalGetsItsWholeTTLThoughTripsToTheLeaderAreSlow` in internal/server/etcdapi is marked, and takes `-known`.

**Why no margin can end it.** The leader may die just after it has decided a renewal whose answer takes T to be sent. A whole TTL is then true only if the successor allows for T.
The successor knows only its constants and the committed log. So either T has a fixed bound, as it has, or a commit must come before the answer. A renewal must be answered while nothing commits, so some T always gets less.
Logging a wider margin when commits do work would take a slow holder one more trip: with trips of 2.6 s and a TTL of 10 s it would hear after 7.8 s instead of 5.2, and etcd's client gives the lease up after 6.7. Nothing was built.
