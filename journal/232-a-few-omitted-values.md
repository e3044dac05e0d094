*From a branch that never landed. Not ported as it stands. [K9](bugs/bug-K9-a-few-omitted-values.md) has today's fix.*

# A few omitted values

Decision: a replay looks ahead for omitted values after four misses, however far apart they are. 2027-01-05. Stands.

`go test ./test/faults -run 'TestRandomMixOfFaults/^3_nodes' -full` ended 130 s after its last fault, and nobody knew why. When we ran it again it **failed**:
the closing inspection of the third node ran out of time, half way through replaying 84,000 revisions with `prev_kv`.

In a second run we timed each stage, and read the nodes' metrics every 4 s. While a replay stood still its node was idle, and fetched five values a second
from the bucket, one or two at a time. The chunks omitted only about 60 previous values, probably those that a restarted leader had lost from its cache.
A replay [looked ahead](206-replaying-chunks-that-omit-values.md) only after 128 misses, and gave up after 1,024 revisions without one. That was made for
chunks that omit nearly everything. When they omit a few, each costs the stream two or three requests in a row.

A replay now looks ahead after four misses, which take about as long as looking does, and then for 32,768 revisions.

| | one node's replay, s | the watchers and the inspection, of 120 s allowed |
|---|---|---|
| before | 11 to 15; over 30 in the run that failed | out of time; 71 |
| after | 2 to 4 | 27; 34; 47 |

The later runs shared a far busier machine, and one more passed without being timed. Judging the record took another 15 to 130 s, following the machine's load.
That has no limit, but it was part of the 130 s.

A look ahead holds up the other watchers of its pass, for as long as it takes to read those revisions. A pass that reads only selected blocks does not look ahead.
