# stops-1: A large node's stop exited with 1, though all was sound

**Found by** an independent test of [the fix of tally-7](bug-tally-7-a-peer-vouched-for-unread-values.md), with real processes on four busy cores.

**How it showed.** With 600,000 keys no peer read its values in time, so each stop read the bucket. With puts of 2 s a leader then said that it may have had the last copy, in two runs of three.

**Cause.** The check said "partly read" only at its own deadline. At its caller's it gave a plain timeout, upon which the node began again, and never read to the end.

**Fix.** Any deadline after the listing means "partly read". The systemd unit allows ten minutes for the rest.

**Cost.** Such a stop took 9.5 s on loopback and 34 s at 50 MB a second, where it had taken 3 s. Key leases stood still for about 6 s longer. A pod is still killed at 40 s, after it has left.
A bucket that fell silent during that download held the node up: see [stops-2](bug-stops-2-a-silent-bucket-held-up-a-stop.md).

**Test.** `TestACheckWhoseCallerRunsOutOfTimeAfterTheListingSaysTheSame` in internal/storage/archive.

**Still open: no key lease expires while a stopping leader checks the bucket.** `TestAnAbandonedKeyLeaseEndsWhileAStoppingLeaderChecksTheBucket` in test/faults is marked, and takes `-known`. Three fixes were weighed, and none was built.
To run the clock once a peer says that it stays would bring back [ledger-3](bug-ledger-3-leases-aged-during-a-clean-stop.md) if that peer stopped next. So could a check before the port closes, since a balancer sends nothing to a pod that stops.
To hand over before the check is left to try. It changes the order of every such stop, and moves the repair to a node that may lack the value.

**Fixed, without a change to the order of a stop.** A stopping leader asks up to four other nodes every 100 ms whether they still serve, and each yes lets the clock run until half a second after the question.
If they stop too, leases age by that half second at most, which is what a cut costs as well. The test above is unmarked, and `TestAKeyLeaseDoesNotAgeOnceTheFollowersHaveStoppedAfterTheLeader` has the order that would bring back ledger-3.
