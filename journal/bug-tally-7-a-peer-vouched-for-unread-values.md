# tally-7: The last node that could read a value exited with 0

**Found by** an independent check of the core, with real processes. 13136ef0 did the same.

**How it showed.** One node's cached value had rotted, or its disk gave errors, and the bucket lost that chunk. The two sound nodes were stopped, exited with 0, and got new disks. The value was gone.

**Cause.** A stopping node skips its check of the bucket if a peer says that it has every value. The peer asked only its cache's index.

**Fix.** The peer reads and checks its values, for up to a second. If one cannot be read, or its log has failed, it vouches only for the keys. The stopping node then reads the bucket, and stays for the repair.
If the second is too short, the peer goes by its index for the rest, and vouches only if a listing of the bucket shows no damage within 1.5 s more. All peers are asked at once, so that one hung disk does not use up the time.

**Weighed.** To read everything at every stop, at the peer or in the bucket. A rolling restart of a large store would outlast the 40 s that supervisors allow, and end in kills.

**Cost.** A stop takes up to a second longer, or 2.5 s if the store is large and the bucket is slow or out. Each peer reads for that second.

**Left.** The loss can still happen in a store that the peer cannot read in a second. The value must have rotted in the part that the peer did not read, and the bucket's damage must be one that no quick listing shows.
`TestANodeDoesNotVouchForARottenValueThatItHadNoTimeToRead` in internal/storage/history is marked. A peer that runs 13136ef0 still reads nothing.

**Test.** `TestNoNodeLeavesOnTheWordOfOneThatCannotReadAValue` in test/faults. The failed disk was checked only with a script.

**ends-3.** An independent test found a second gap, which no test shows. A peer vouches for a value that is still in its memory, though its disk's copy has rotted. To read the cache first is left to try.
