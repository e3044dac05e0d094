# K6: Frequent takeovers starved snapshots and deletion

**How it showed.** With a handover every few seconds no snapshot was finished, and the parts of each attempt stayed in the bucket. Nothing was deleted unless a leader lasted for `--delete-grace`.

**Cause.** Each epoch has a new keeper, whose snapshot and grace period began from nothing. And a snapshot is paced, over two minutes or more if it is large.

**Fix.** A process remembers when it first found each object unnamed. When it leads again, it deletes at once what is still garbage by its new listing and has had its grace.
A keeper whose listing shows two abandoned snapshots writes the next almost without pauses, unless the flush is behind.
A first attempt deleted only in the step after the listing, and failed the reproduction: the hurried snapshot took the rest of the epoch.

**Still open.** No snapshot is taken while no leader lasts for even a hurried one. Going on with the last leader's parts would let a head name objects of an earlier epoch,
whose deletion may already be on its way: the rule that makes deleting safe forbids that. Deletion also still needs one process to lead twice, a grace period apart.

Two ways around that rule were thought through, and not built. A process could go on with its own snapshot if it leads the very next epoch, since no other keeper can have sent a delete. That would satisfy the test,
whose leader is always the same, and not a cluster whose lease goes round. Or no keeper could delete an unfinished snapshot until a later one is in the head, so that each process may go on with its own. Then a follower holds an old state
and its values for an unbounded time, and the parts of a leader that keeps crashing are never deleted, which is how this bug first showed.

**Tests.** `TestGarbageIsDeletedThoughNoEpochLastsForTheGracePeriod` and `TestASnapshotThatTakeoversKeepCuttingShortIsHurried` in `internal/archive`. The original reproduction passes.
`TestASnapshotIsTakenThoughNoEpochLastsForItsUpload` shows what is open, and is expected to fail.

**Cost.** A hurried snapshot takes more of the leader's link and of one core, and folding waits for up to 5 s behind it.

**Attacked.** By reading, a keeper deletes only what its own listing shows to be garbage: the remembered times only shorten the wait, to a grace period since the object was first seen unnamed. Both tests fail without the fix.
