# known-J14: A leader that was put back with its memory used revisions twice

**Found by** a reading of the assumptions in docs/guide/guarantees.md. The simulation then showed it. It was not run on a real virtual machine.

**How it showed.** A leader confirmed entries, and its machine was put back to before them. It made others at the same places. Its followers replaced theirs, or panicked, and their old acknowledgements committed the new ones.
If they had lost it meanwhile, it closed the epoch by itself, with its own log.

**Cause.** A leader's log was taken to hold all of its epoch. An acknowledgement beyond it was cut down to fit.

**Fix** (`protocol/amnesia.go`). A follower replaces no entry of its leader's own epoch. A process that hears of such an entry which it lacks, or finds a head of its own that it did not put, leaves the takeover to the other voters.

**What failed.** To step down is not enough: its word closes the epoch, and its seal counts. To drop its new entries from memory is not enough either: after a restart its longer log won. Each is a planted mistake.

**Cost.** None in other runs. After it, a takeover needs enough seals without that process.

**Still open.**

- The leader first hears only a follower that lacks those entries, or nobody, and has put no head since. In the other run it was paused, and the follower with the entries is dead.
  `TestALeaderThatIsPutBackWithItsMemoryAndCutOffConfirmsNothing` is marked.
- A follower is put back, and the leader dies. In the other run that follower was paused, and the write was never confirmed. `TestAWriteSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory` is marked, in place of a test that expected the loss. `TestFollowersTakeOverThoughOneStoodStillAsTheLeaderDied` is the other run.

**A second reader** tried to tell each pair of runs apart, and refuted neither.

**A third reading** found that each pair is alike only while the write is in no chunk. From its upload until a head names it, the bucket has a trace. A winner that was away or has just started [now inherits that chunk](bug-known-N13-a-rollback-with-the-records.md#chunks-of-the-heads-own-leader).
An ordinary failover does not look for it, and nor does a leader for a chunk that it has forgotten. Neither was built: the first adds listings to every failover under load, and both leave the second before the upload as it is.

**Tests.** The stories of amnesia_test.go in test/sim, six planted mistakes, and a model in test/model/putback. The seeds are in [N13](bug-known-N13-a-rollback-with-the-records.md).
