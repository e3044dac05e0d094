# guards-S2: one user's compares over long keys held up all writes

**Found** by an independent test of users, tokens and bad input.

**How it showed.** 78 compares over 13,000 keys of 19 KB, whose `range_end` began as they did, kept another user's put waiting for 2.6 s.

**Cause.** A walk compared each key with the range's end, and the bound on a transaction counts keys. So one step of the leader compared 19 GB.

**Fix.** A walk finds the rank of its end once, and counts. The same case delays the put by 0.1 s. A transaction still compares keys with its own changes, and that now counts by their length.

**Turned down.** Weighing the end in the bound, which would refuse transactions that etcd takes.

**Cost.** One more descent of the tree for each range.

**Test.** `TestAWalkDoesNotCompareEachKeyWithItsEnd` in internal/kv/store.
