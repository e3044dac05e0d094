# stores-L3, operator-G4: An original that `cairn adopt` had closed went on confirming writes

**Found by** an independent test of the stores, and again by one of the operator's tools, with real processes.

**How it showed.** A lone node was cut off from its bucket, or paused. Its prefix was copied, and `cairn adopt` called the original closed. The node came back, and two clients won one compare-and-set, one at each home.

**Cause.** The command took half a lease of silence for a stop, and wrote the closing beside the head, where only a starting node looked.

**Fix.** No wait tells a stopped node from a paused one, so the original's head must be released. Such a head has no leader and no voters, and nothing is confirmed before a put over it.
The command takes that put: it adds `moved` to the head, by its ETag. A node that reads such a head starts over and waits, and never learns the ETag. The replication protocol is unchanged.
The counter stays, so that a mark of the closed head is not ahead of the new home. The identity still gets `moved_to`, which outlasts a head that is put back.

**Weighed.** Closing a head that is not released also stops writes without voters, and the new home would wait out the lease. It does not stop a lone voter or a quorum in an outage, so it would need a rule for each. One refusal is simpler.

**Cost.** A crashed cluster must be started and stopped before it is moved. An earlier release refuses a closed head, as one of a later version. A start, and a leader's look at its identity, read the head once more.

**Tests.** `TestACopyIsNotAdoptedWhileItsOriginalsOnlyNodeMayBePausedOrCutOff` in internal/storage/archive/identity, and `TestANodeThatSleptThroughAMoveDoesNotTakeOverTheOriginal` in test/e2e.
