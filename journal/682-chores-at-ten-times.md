# 682: The chores at ten times the fleet

**The question.** Do the chores keep up with 6,000,000 keys, 40 GB and 30,000 writes of 7 KB a second, and with 150,000 small writes? The first makes 26 chunks a second, and 200,000
objects in the two hours that are kept. No run had lasted so long. No disk here holds that either, so two benchmarks in `bench/archive` keep the counts and leave out the bytes.
Each figure is from one run on three cores of a busy machine.

| chore | needs | its roofline, at 175 ms a request | before | now |
|---|---|---|---|---|
| a snapshot | one in 400 s | 80 s of one core; 55 s of puts, four at a time. It is paced to 128 s | 238 s | 198 s |
| folding | 26 chunks a second | 256 in a fold of 0.5 s | the head grew to 82 KB in a snapshot | 29 KB |
| retention and the other steps | a step a second | next to nothing | 1.25 cores, so each step was late | 0.02 cores |
| looking for damage | a round in 30 s | | 0.03 cores | 0.006 |
| reads for those two, in ten minutes | | | 8.4 GB in 37,600 requests | 0.07 GB in 960 |
| listing, by arithmetic | 200 pages in 5 minutes | 35 s | 87% failed, at 1% for each page | a page is tried four times |
| deleting, by arithmetic | 29 objects a second | 3,500 a second at S3 | 128 in a step, which took 2 s or more in a snapshot | 360 a second |

    go test ./bench/archive -run - -bench 'Snapshot|LongHistory' -benchtime 1x -scale 10

**We expected the snapshot to be the trouble. It was retention.** The indexes of two hours take 250 MB, and their cache has 64. Once a client had compacted, each step asked the age of
up to seven snapshots, and read every later index for each. The look for repaired chunks read them all each 20 s, and the look for damage each 30. Each now reads only what it needs, once.

A snapshot's share now follows the time since the last, and folding goes on beside it. All chores go on beside a listing that has taken 3 s. At first they did so beside every listing,
which made two tests fail whose clocks let no time pass.

## A delete that hangs

Since [410](410-looking-for-damage.md) the other chores went on, but each delete that failed still ended its step, and so ten that hung cost ten times 15 s. There are now 64 deleters, and a failure stops only its own.
The next listing, and a rebuild of the indexes, still wait for the one attempt.

`TestSnapshotsGoOnWhileADeleteHangs` now takes a lock as it moves its clock and writes, since a snapshot reads both from another goroutine. Its checks are the same.

## An empty node

A restore of 6,000,000 keys and 12,000,000 entries took 18 s and 34 s of CPU. With 9,600,000 entries it took 15 s and 31 before these changes, so no gain in its speed is claimed.
The gain is that [it starts from the outline](680-a-snapshot-outlasts-its-leader.md), which ends the replay at about 12,000,000 entries where it could be 19,000,000.

`bench empty` times real nodes. Its one run had 1,500,000 keys on three shared cores: a vote after 7.2 s, and 1,030,000 values after 26 s, whose bytes download in 0.8 s.
The fill took 6 s of CPU. Half was on one goroutine, before and after the download: 1.0 s to mark, 1.2 s to doubt what was missing, and 0.5 s to settle that.
Doubting now stops at the first missing value, which was not timed again. Marking could overlap the download.

The first runs seemed to lose two fifths of their events. That was the benchmark, whose keys' names were garbled beyond 1,200,000 heartbeats.

**Not measured:** any of this at 150,000 small writes a second, whole nodes at 6,000,000 keys, and what the chores do to the writes' p99.
