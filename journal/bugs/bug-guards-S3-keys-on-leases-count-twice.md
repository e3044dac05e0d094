# guards-S3: long keys on leases took a node past its memory

**Found** by an independent test of users, tokens and bad input.

**How it showed.** Keys of 33 KB on leases, put until `NOSPACE`, left a node of 3,072 MiB with 3,512 resident.

**Cause.** A lease has its own copy of each key, which the quota did not count. Nor did it count that Go rounds a large object up to 8 KiB.

**Fix.** One function, `memoryBytes`, says what a key takes, for the state's sum and for the quota alike. The same case peaks at 2,561 MiB.

**Turned down.** Sharing the key's bytes with the lease. They are in one allocation with a version, which the lease would keep alive.

**Cost.** Fewer leased keys fit, so a store that was nearly full of them by memory may be full after the upgrade. It still takes deletions.

**Test.** `TestTheQuotaCountsTheMemoryThatLongKeysOnLeasesTake` in internal/kv/store. Without the fix the keys take 82 MB and count as 33.
