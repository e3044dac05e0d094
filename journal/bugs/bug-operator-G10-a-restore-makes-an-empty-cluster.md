# operator-G10: `cairn restore` exited with 0 and an empty cluster

**Found by** an independent test of the operator's tools.

**How it showed.** The source's head was missing for a few seconds. The restore made a cluster of 0 keys, which no node could open.

**Cause.** For a node, a bucket with no head holds the empty state. The tools shared that code. The wait for a time also passed a missing head,
and `verify` took every missing object for one that the cluster had deleted.

**Fix.** In all three a missing head is an error. It costs nothing.

**Test.** `TestAMissingHeadIsNeitherAnEmptyStateNorADeletion` in `internal/storage/archive`.
