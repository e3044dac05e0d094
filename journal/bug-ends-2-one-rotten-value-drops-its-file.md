# ends-2: one rotten value in the cache costs the last copy of another (open)

**Found by** an independent test of the fixes, with real processes.

**How it shows.** The bucket has lost a value, and only one node has a sound copy. Another value in the same file of that node's cache has rotted. Once the node reads that, it drops the file, and the first value is gone.

**Cause.** `Cache.lose` drops a whole segment, without knowing that the bucket has its values. In 13136ef0 that took a client's read of the rotten value.
Since [tally-7's fix](bug-tally-7-a-peer-vouched-for-unread-values.md), any other node's clean stop makes that read.

**Why that fix stays.** Its bug took two pieces of damage, and this takes three.

**Left to try.** Forget only the record that failed, or copy the sound ones out first. Nothing was built.

**Test.** `TestOneRottenValueCostsNoOther` in internal/storage/values is marked, and takes `-known`.
