# tally-7: The last node that could read a value exited with 0

**Found by** an independent check of the core, with real processes. 13136ef0 did the same.

**How it showed.** One node's cached value had rotted, or its disk gave errors, and the bucket lost that chunk. The two sound nodes were stopped, exited with 0, and got new disks. The value was gone.

**Cause.** A stopping node skips its check of the bucket if a peer says that it has every value. The peer asked only its cache's index.

**Fix.** The peer reads every live value from its cache and checks it, for up to 2.5 s. If one cannot be read, or time runs out, or its log has failed, it vouches only for the keys.
The stopping node then reads the bucket, and stays for the repair. All peers are asked at once, so that one hung disk does not use up the time.

**A first fix fell short in two ways.** It read for a second, and for the rest it went by the index and a listing of the bucket. Neither shows rot.
And it took a value from the recent records if it could, so nobody read either copy that would last. An independent test lost a value that way (ends-3), in four runs of five.

**Weighed.** A peer could read on for as long as it takes. But those are random reads on the disk of a voter's log, while the bucket is read in order, and by a node that has left.
There is no cheaper proof: a run with a bad bit and one without look alike until that bit is read.

**Cost.** If no peer can read its values in 2.5 s, each stop takes as long as a download of the data. The node leaves the cluster after 10 s, so a supervisor that kills it at 40 s harms nothing, but gets no status of 0.

**Left.** A peer that runs 13136ef0 still reads nothing.

**Tests.** `TestNoNodeLeavesOnTheWordOfOneThatCannotReadAValue` in test/faults. `TestANodeDoesNotVouchForARottenValueThatItHadNoTimeToRead` and
`TestANodeDoesNotVouchForARottenValueThatIsStillInItsMemory` in internal/storage/history. The failed disk was checked only with a script.
