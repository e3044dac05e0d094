# unshown-N7: A quiet cluster kept a deleted value

**Found by** an independent test of the known bugs, and by reading. With a small write every five seconds and periods of two, a deleted value was still in two chunks after 1,000 s. The manual promises about a day more than the periods, which is K133. With a write every five minutes it would have been a week.

**Cause.** History goes only up to a snapshot that has another after it, and snapshots waited for 64 MiB or 1,024 chunks.

**Fix.** Each of the two lines of snapshots is begun again once its oldest layer is a day old, if any key has changed since. The leader first commits an entry that changes no key, since an idle cluster has no position or time for a new snapshot.
A prelude that the compaction has passed now goes without waiting for the floor's next rise, which could add a second day.

**Left: no key ever changes again.** That is known issue 60. A watch may start at the last revision, so the head keeps a prelude, which has the snapshot and chunks before that revision.

| tried | |
|---|---|
| Drop the prelude after a day | It was built, and erased the value. But etcd's own `Observe` lists and then watches from the list's revision, and would get the compaction error for as long as the cluster is idle. Taken out. |
| Keep only the last revision's record | The head has no way to say where such a prelude starts, and v0.5.0 refuses a head with a new field. |
| Have the leader take a revision | No entry takes one without a change, but for a jump, which clients would see. |

Read and not tried: the floor rises only to snapshots, of which the head keeps eight. So periods of over five days can add more than a day.

**Tests.** `TestADeletedValueLeavesAQuietClustersBucketWithinADayOfItsHistory` and `TestAClusterInWhichNoKeyChangesComesToRest`, with a fake clock. `TestADeletedValueLeavesTheBucketThoughNoKeyEverChangesAgain` is marked. The find's script cannot scale the day, and still fails.

**Cost.** A cluster that writes little uploads two whole snapshots a day, as a busy one did already. An idle one uploads two, and then none.
