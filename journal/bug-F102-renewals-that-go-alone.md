# F102: With users, a stall can start an overload in which held leases expire (open)

**Found by** a tester of [F32](bug-F32-a-short-ttl-after-one-stall.md)'s third fix, with real processes. It is older than that fix, and F32's page has the runs.

**How it shows.** With users, 25,000 or more streams of renewals and busy cores, a stall of 3 s was followed by an overload that kept itself going. In later stalls up to 3,218 of 50,000 leases expired though their holders were renewing them.
None did without users, with 10,000 streams, or in the one run on a quiet machine. Nobody checked whether a lease ended before its last answer said.

**Cause,** from the code and the counts of entries. A node checks its callers' rights itself, so that their renewals can share an entry. If it cannot catch up within 50 ms it has the leader check each, in an entry of its own.
That is meant for a node that is [restoring](bug-J3-renewals-during-a-restore.md). But in a stall every stream does it, and those entries then keep the node behind.

**Why it is open.** It was found too late to test a fix. Two are left to try: to share an entry among the streams of one user, and to go alone only while the node is restoring.

**Test.** `TestRenewalsOfManyStreamsShareEntriesThoughTheNodeCannotCatchUp` in internal/etcdapi, marked.
