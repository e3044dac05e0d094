# 1280. A huge deletion waits less for memory, and a long previous value is only named

Decision: both of [1152](1152-large-writes-and-slow-calls.md)'s large writes are made cheaper, with no change to a format. 2027-01-10.
Puts of 1 MB are mended. **The deletion still holds up others for over half a second,** and the slow calls are as they were.

All figures are from three nodes and their clients on eight cores of their own, with data in memory, on a machine whose other cores were overloaded. Builds took turns.

## Puts of 1 MB

Sixteen callers put fresh text over 64 keys for 6 s, on nodes of 3 GiB.

| build | puts a second | median, ms | p99, ms | CPU of all nodes for a put, ms |
|---|---|---|---|---|
| v0.4.0 | 128, 142, 146 | 106 to 127 | 238, 219, 222 | 47 to 53 |
| before | 128, 142, 129, 122 | 88 to 100 | 688, 719, 580, 860 | 48 to 53 |
| tried: the difference is stored, but not compressed | 151 | 89 | 563 | 40 |
| tried: the chunk's writer makes no difference | 205 | 67 | 287 | 29 |
| **kept: a previous value of over 512 KiB is omitted** | 231, 217, 206 | 59 to 67 | 287, 233, 262 | 25 to 29 |

So the regression was in the tail alone, and compression was only half of the cost. The rest is unpacking both values and comparing them.

An item without a difference gains as much, and readers cope with one, but the format gives it another meaning. Omitting is what a writer with a cold cache has always done, and the chunk's name says so.
The backlog on a node's disk still stores every previous value, because a watch must not need the bucket during an outage. A node that makes a lost chunk again tries the same bound first.

**It has a cost.** An empty node replayed those puts to a watch with `prev_kv` at 93 events a second, where it had made 266 (one run each). Each previous value is now a separate read. All 1,387 were checked.
The bound also takes in long values that are only edited, since telling those apart costs the unpacking. It is twice the longest value of the fleet.

## Deleting 500,000 keys

| | before | after |
|---|---|---|
| the longest other write, ms | 734 (599 to 905, nine deletions) | 585 (427 to 737, twelve) |
| the deletion's own answer, ms | 3,205 to 3,976 in seven of nine | 500 to 737 in six of six |

The spreads of the first row overlap. A benchmark of the store alone, with keys scattered in memory, separates the changes:

| change | stage | ms before | after |
|---|---|---|---|
| the keys of 64 changes are fetched together | encoding | 304, 352 | 168 |
| 128 versions are fetched together, and the range is cut from the tree by rank | applying | 481, 504 | 213 |
| the entry takes over the draft's changes | encoding | 48 MB less is allocated; not timed alone | |

The second row of the first table was a surprise. The next write pushes the state that the deletion saw out of memory, so the node put 500,000 keys back into a view, only to count them. It now counts the changes in the record.

What is left is flat: about 80 ms to decide, 85 to encode and 150 to apply on the leader, then 100 to decode and 150 to apply on a follower, and 45 in the steps of each. Most of it is passes of 5 to 30 ms over 48 MB of changes.
Sending the entry while the leader applies it would save 150 ms, but changes the order of the replica's steps. Anything more needs an entry that names the range. Neither was built.

## Other calls

Nothing was changed. In a short run, a lone caller had 0.40 of etcd's speed for opening a watch, 0.46 for a lock, 0.71 for a time to live and 0.88 for a put of 1 MB (2.4 with eight callers).
Most rows that stay slower make a trip to the leader or to the bucket for a promise that etcd does not make: see [771](771-four-calls-slower-than-etcds.md).
