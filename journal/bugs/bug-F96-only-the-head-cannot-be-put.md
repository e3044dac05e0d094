# F96: Reads stop if only the head cannot be put

Narrowed by [782](../782-two-stalls-narrowed.md).

**Found by** a tester of [F77](bug-F77-a-hand-over-in-an-outage.md)'s fix, with real processes. It is older than that fix.

**How it shows.** The bucket failed every put of the head, and nothing else. After about ten seconds the leader stepped down, nobody could win, and no linearizable read was answered until the fault ended, in four runs of four.
If all puts fail, reads go on. That breaks promise 34. Nothing is lost, and no answer is wrong.

**Cause.** A leader that cannot put the head gives way to a follower that reaches the bucket. A follower shows that by putting its own record.

**Why it is open.** No fix was built. A follower could try a put of the head under a condition that cannot hold, but a store may refuse that before it throttles, so it would show little.
And a second writer of the head is a risk to everything, in order to cure a stall. A leader that never gave way would stop writes whenever the fault is its own.

**Test.** `TestReadsGoOnWhileOnlyTheRecordsCanBePut` in test/sim, marked.

**What is left of F96** is marked in `TestReadsOutlastTheWritesWhileOnlyTheRecordsCanBePut`. That story and `TestALeaderThatAloneCanPutOnlyItsRecordGivesWayWhenWritesStop` look alike to every node until a follower puts the head.
The leader must stay in the first, and go in the second. A follower could try by putting the head's own bytes again. That was not built: such a put may land on a head that has been put back, and it can change the ETag under a bid.

**Since then,** [a caretaker](../1040-a-caretaker-for-reads.md) answers the reads, and the test has lost its mark. Writes still wait for the bucket.
