# F32: One stall makes the answer to a renewal short (open)

**Found by** the check of the promises, with seed 270612.

**How it shows.** At the end of two single stalls of about 4 s, 180 renewals of leases of 10 s were answered with 6 to 9 s. Each TTL was true, and no lease ended early. The checker's `renewed` demands the whole TTL.

**Cause.** A renewal that comes out late is made again. etcd's Go client allows a lease's first renewal 5 s, so after 4.2 s the late one is answered instead, less what it has lost
([G1](bug-G1-leases-behind-a-slow-bucket.md)). If a stall ends less than a commit before that, every holder is answered so, though only new ones need it.

**Why it is open.** Three fixes were worked through, and none was built.

- Waiting for the second try has a new holder give up its lease, which is worse than a short answer that is true.
- Falling back only while commits are slow does not help, since a node cannot tell one stall from the first of many slow commits.
- Remembering which leases a stream has had an answer for takes memory for each lease of each stream. And a stream that a proxy has moved, as at most stalls, would count as new all the same.

**Longer stalls do it too.** With seeds 270620 and 270623, leases of 10 s were answered with as little as 1 s when an outage of the bucket ended. By reading, `commitsSlowly` looks at the last commit alone, so one stall of
any length passes for commits that keep being slow. No fix of that was tried, and the marked test does not cover it. `promises run --proxy 2 --faults bucket-long-outage,bucket-outage-reset-leader` has the faults that showed it.

**Test.** `TestAnOldHolderIsToldItsFullTTLAfterASingleStall` in internal/etcdapi, marked.
