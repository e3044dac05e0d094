# disks-5: A node exited with 0, and the leader then confirmed a write on its acknowledgement

**Found by** an independent test of the fixes for the disks. A second node acknowledged a write, was cut off and was stopped, while the put that made it a voter was on its way.

**Cause.** A node without a leader took a head without voters for proof that its log held nothing confirmed.

**Fix.** That exception is gone. It leaves only once the bucket has passed its log.

**Cost.** In a cluster without voters, a node that is stopped with unflushed entries and no leader waits for one. If none comes, it exits with an error, though those entries were most likely never confirmed.

**Test.** `TestANodeThatIsCutOffDoesNotLeaveWithUnflushedEntriesThoughThereAreNoVoters` in test/sim, with a planted mistake.
