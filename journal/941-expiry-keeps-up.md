# Expiry keeps up with grants

2027-01-10. The leader added at most 32 entries of its own each 10 ms, so 3,200 leases ended in a second while 25,000 could be granted. At 6,000 grants a second a dead holder's
lock was held 12 s too long after 10 s, and ever longer. Of 100,000 leases that ended together, 14,000 were left after 32 s. The target was 2 s, without holding up other writes.

## The schedule

1. While any lease is overdue, housekeeping gets a millisecond of every step, as the waiting writes do.
2. Each grant then ends two overdue leases. So the arrears shrink at any rate of grants, whatever an expiry costs beside a grant, and grants slow down instead.
3. Expiries pause while the oldest uncommitted one has waited half as long again as one that was sent alone, and 10 ms more. Clients' writes commit behind them.
   A fixed window was rejected: 256 entries suit voters, and a cluster without them needs tens of thousands. Memory bounds the window too, since each uncommitted state keeps its copied paths.

## The cost of one expiry

A lease's keys go at a revision of their own, so each lease takes an entry, which every node applies. That turned out to be the limit.
These are single runs of 100,000 leases with a key each. Three nodes shared three cores of a machine that was heavily loaded. The leases ran out over the second around the time from which the first column counts.

| step | all gone after | another client's p99 |
|---|---|---|
| the stints alone, with a window of 24,000 | 3.5 s; 2.8 s | 263 ms; 459 ms |
| the pause of point 3; the grant and the size in the lease's record, so two trees by id for four | 3.3 s; 3.3 s; 3.2 s | 326 ms; 306 ms; 323 ms |
| **a hash trie of records, each with its keys** | **1.2 s**; 1.7 s on 512 MiB nodes | 50 ms; 155 ms |

The second step was a wrong guess: it took the copying for the cost. The profile then showed loads. Ids are random, and the B+ tree reads the first item of each child that it compares, so a lookup
took about four cache misses on each cold level. The trie takes one. In a benchmark an expiry went from 19 µs and 6,705 bytes to 14 µs and 4,575, of which the key's own deletion is a large part.
Followers that only just kept up with the leader were probably what delayed the other client, since a write is answered once its own node has applied it.

With the final build, three runs took 1.7, 1.7 and 1.5 s, and the other client's p99 was 55 to 80 ms. The finder's 6,000 grants a second leave an abandoned lease 0.5 s late, which is its margin.
Offered 25,000 grants and as many puts, more than three cores take, it was at most 1.7 s late, and that did not grow.

**Without voters the target is missed.** A commit then takes about 0.7 s, and the 100,000 took 3.4 s: 5.9 s with a window half as large. The window is what the memory of uncommitted states allows.
At 8,000 grants a second on 512 MiB nodes an abandoned lease was 2.0 to 2.6 s late, and the peak was 454 MiB.

## Not kept

- **Several leases without keys in one entry.** It was built, in ten lines. It does nothing for leases that have keys, and the simulation holds that an entry ends one lease.
- **End all the leases in one entry, and delete their keys afterwards,** or the reverse. A failover in between leaves keys without a lease, or a lease that can be renewed without its keys.
- **A mark for "expired up to here", with a sweep now and then.** Every reader would have to know of it, and the sweep has the same cache misses.

An entry now says whether its lease expired (effect 17) or was revoked (effect 5).

**Tests.** `TestKeyLeasesThatRunOutTogetherEndQuicklyAndHoldUpNoWrite` and `TestKeyLeasesEndAsFastAsTheyAreGranted` in test/sim, each with a planted mistake.
