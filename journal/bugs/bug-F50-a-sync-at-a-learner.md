# F50. Package `client` was stranded by a sync that a learner answered

**Found** by a tester of [F25](bug-F25-back-to-the-original.md)'s fix, which caused it. Three nodes had `--replicas 1`, and the client had them all, with `AutoSyncInterval`. So its list became the leader alone.
That was paused, and came back as a learner. The next sync gave the new leader alone, which was then killed. The cluster worked again, and the client did not, 3 times of 3.
It did without the sync, without the pause, and with the pool as it was before that fix.

**The cause.** The pool forgets its former addresses when a new list has no node that works, since "a sync keeps the node that answered it". But etcd's sync leaves out learners.
By reading, it can also happen with more replicas, while only one node votes.

**The fix.** The former addresses are kept if a node that works has announced all the new ones. `TestAClientThatSyncedAtALearnerTurnsBackToIt` in test/e2e failed before.

**Its cost.** `SetEndpoints` to addresses that the old cluster lists as its own members' leaves the way back open.

**Attacked** by a tester at a110f88, with real processes, who found nothing new. The first case passes, as do F25's and those with another cluster at a former address. Thirty clients that synced every 5 ms to 1 s rode out eight changes of leader each.
One that was moved to a dead member's address did not turn back. A run of random `SetEndpoints` calls under faults left two clients waiting at its end. It can leave them with only a dead address, which since F25's fix is final,
and it passed twice with a last call that gave them all the addresses.
