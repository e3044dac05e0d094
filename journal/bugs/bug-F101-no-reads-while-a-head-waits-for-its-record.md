# F101: Without voters, reads stop if puts fail in the middle of writes (open)

**Found by** a tester of [F5](bug-F5-a-read-only-node-ran-ahead.md#a-leader-that-could-not-commit-what-it-had-put)'s last fix, with real processes. That fix caused it.

**How it shows.** One node was taking writes, and the bucket began to refuse puts. A lease later its linearizable reads stopped, in six runs of seven, and in none before that fix. Puts of 11 s paused them for 7 s. That breaks promises 34 and 42.

**Cause.** Under load a head has nearly always landed whose record has not. A read-only node shows its writes after a lease, and the leader may not commit them, so it can give no read that is sure to be current.

**Why it is open.** To commit without the record would undo [R1](bug-R1-a-head-that-is-put-back.md)'s fix. To undo F5's brings back stale reads, which are worse. Nothing else was tried.

**Test.** `TestWithoutVotersReadsGoOnThoughPutsAreRefusedInTheMiddleOfWrites` in test/sim, marked.

**Looked at again,** with the other stalls of an outage. F101 cannot be avoided by beginning nothing that only the bucket can finish: the put before this one has just landed, and every write needs both the head and the record.
The leader sees the same whether or not a read-only node shows that head. A fix must therefore change what such a node shows, which [582](../582-the-stalls-that-a-takeover-reaches.md#those-that-stay) turned down. Nothing was built.
