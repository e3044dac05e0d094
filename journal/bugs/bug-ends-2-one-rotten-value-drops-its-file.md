# ends-2: one rotten value in the cache cost the last copy of another

**Found by** an independent test of the fixes, with real processes.

**How it showed.** The bucket had lost a value, and only one node had a sound copy. Another value in the same file of that node's cache had rotted. Once the node read that, it dropped the file, and the first value was gone.

**Cause.** `Cache.lose` dropped a whole segment, without knowing that the bucket had its values. In 13136ef0 that took a client's read of the rotten value.
Since [tally-7's fix](bug-tally-7-a-peer-vouched-for-unread-values.md), any other node's clean stop made that read.

**Fix.** A failed read forgets only its own record. The next marking reads the live values of that segment, so that those which are rotten too are fetched together.
The same mistake was in two more places. A file that was cut short was dropped whole, and a sweep forgot every record of a read that had met one bad sector.

**Weighed.** To forget the record and do no more: a disk that has rotted throughout would heal a value at a time, [which is too slow](../206-replaying-chunks-that-omit-values.md).
To copy the sound records out: the cache cannot tell them by itself, since only the state has their checksums.

**Cost.** After a failed read, up to two markings each read that segment, of 16 MiB.

**Test.** `TestOneRottenValueCostsNoOther` in internal/storage/values. No test has a sweep meet a bad sector.
