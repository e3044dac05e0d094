*From a branch that never landed. Not ported.*

# The replay is not bounded

Decision: a restore's replay is a tenth quicker, and there are no snapshots of the keys alone. 2027-01-05. Stands.

An empty node [voted after 30.2 s](215-six-million-keys.md), where the goal is 30, with 6,000,000 keys and 9,600,000 entries since the snapshot. At 30,000 writes
a second there can be about 28,000,000: the 12,000,000 that make a snapshot due, and those of the nine minutes that it takes. A takeover adds up to nine minutes more.

    go test ./bench/archive -run - -bench Restore -benchtime 1x -scale 10 -behind 1.6

A profile of that showed two goroutines that everything waited for. One spent 3 s copying the steps of the runs that it joined. The other spent 5 s merging
a run's changes, and then 5 s editing the tree. Steps now stay in pieces, and the first goroutine does the merging. These runs alternated, on eight cores.

| | seconds | CPU seconds | heap at its peak, GB |
|---|---|---|---|
| before | 14.7, 13.1 | 44, 39 | 4.4, 3.9 |
| after | 13.3, 11.7 | 37, 32 | 3.9, 3.7 |

We expected a third, and got a tenth. The benchmark's entries have no request ids, and its machine is quicker than those that took 30 s. So that figure
may now be 27 s, but it was not measured again, and **under the full load the goal is not met.**

| what would bound it | why it was not built |
|---|---|
| Snapshots of the keys alone, every minute or two | This is the one that works: about 0.4 GB each. But it is a second kind of snapshot for the head, the sweep, `verify`, the rebuild of a lost head and the keeper, which would write two at once. |
| Snapshots that refer to an older one's unchanged values | Most parts have a changed key, so they would refer to single values. No snapshot could then be deleted without copying from it. |
| A successor that finishes its predecessor's snapshot | It would need the state at that position, and that state's replaced values. Every follower would have to pin them, for the sake of a rare takeover. |

The cost of the miss is that a cluster which has lost a disk is one voter short for a minute or two rather than half of one. No write waits for it. If that
comes to matter, build the first.
