# replication-B2: A leader whose disk hung with a backlog stopped all writes

**Found by** an independent test of replication. After an outage, the leader's disk hung before the backlog had drained. It renewed its lease, uploaded nothing, and never gave way.

**Cause.** A spilled chunk was read with no timeout, so its upload neither ended nor failed, and only failures make a leader give way. One lock also covered the list of chunks and all writes and deletions, so a disk that hung for writes kept flushed chunks in the spill, which holds up snapshots.

**Fix.** Reads and deletions of the spill give up after 3 s, as the caches' do. The upload then fails, and the leader hands over by the rule that it had. The list has a lock of its own, which is never held across I/O.

**Cost.** A goroutine for each read of the backlog. A disk that takes over 3 s for one chunk can cost its node the leadership.

**Test.** `TestABacklogOnADiskThatHangsFailsItsUploadsAndIsStillTrimmed` in internal/storage/archive.
