# J3: A follower that restored renewed no key lease

**How it showed.** In the simulation, a renewal at a follower that was restoring from the bucket got no answer, though the follower heard its leader. A restore can outlast a TTL.

**Cause.** Such a follower has no route, since it could not show what the answers speak of. But the reply to a renewal is its whole answer.

**Fix.** It sends renewals, and nothing else, to the leader that it follows. It still counts as without a leader, so a caller that requires one is sent away, and the proxy and package `client` leave it.
No message has changed.

**Test.** `TestAFollowerRenewsKeyLeasesWhileItRestores` in test/sim, which failed before, and a planted mistake. Seeds 86,000,001 to 86,050,000 passed.

**Cost.** None.

**Attacked.** With real processes, a follower whose restore was held up by a slow bucket kept a lease of 4 s alive for 8 s, and answered 0 for one that was revoked while it was away.
With users on it refused a stranger, and a user who had lost the permission meanwhile. One whose copy is older than the users themselves did not: see [H1](bug-H1-a-stranger-renews-through-an-old-copy.md).
