# seeds-9: a learner lacks an entry that only the bucket has, as an outage begins (open)

**Found by** fresh seed 3100001257 of `TestOutageSeeds`, which fails on a747acb9 too. A learner served nothing until the bucket was back. The other nodes served, and nothing was lost.

**Cause.** The learner missed entry 105, which had overtaken the one before it. Within 70 ms the bucket failed and the learner's relay was cut off. When another node took over as its relay, 210 ms later, the logs started after entry 107.
A head had named those entries, so no spill had them either.

**Why the logs were so short.** The seed keeps 16 KiB of the log, and nothing for a follower that lags. With 32 KiB for such a follower it passes. A real node keeps 16 MiB or more, unless it is told otherwise.

**What is left** is a follower that is further behind than that when an outage begins. To mend it, a node would have to restore from another's state and not from the bucket. That was not tried.

**Test.** `TestALearnerServesInAnOutageThoughItHadJustMissedAnEntry`, which is marked.

**What it showed about the searches.** Only `TestLightSeeds` kept entries for laggards, and none trimmed its logs by age, though every real node does both. `TestLaggardSeeds` now runs four other searches that way.
