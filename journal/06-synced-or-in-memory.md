# A synced log, or a quorum in memory

The bucket has every write about a second after it is confirmed. Is the local log worth its sync, for that one second?

949feb9 ("node: try a quorum in memory, ...") adds `--trial-memory`: nodes acknowledge from memory and write no log at
all, which is the most that there is to gain. aad173a takes it out again. Full size, three alternating runs on a quiet
machine of 32 cores, after one short run that was thrown away:

    go run ./bench compare --systems cairn --rows steady --duration 20s --cairn-flag=--trial-memory

| | last watcher p50, ms | p99 | p99.9 | cores | loading 4 GB, s |
|---|---|---|---|---|---|
| **synced** | 2.86, 2.64, 2.75 | 9.90, 7.40, 7.75 | 16.2, 13.7, 24.2 | 5.62, 5.38, 5.51 | 15.4, 15.1, 15.9 |
| in memory | 2.07, 1.90, 1.85 | 6.61, 5.79, 5.72 | 15.4, 11.9, 15.3 | 5.13, 4.83, 4.72 | 14.3, 12.7, 12.7 |

Memory saves 0.85 ms at the median, 2 ms at p99 and 0.7 cores. That is a quarter to a third, and more than the bare
synced, replicated append (0.35 ms in these runs). A slower disk would widen the gap; time between zones would shrink
its share.

## What memory gives up

It keeps the letter of the first promise: while a majority of *processes* live, nothing is lost. The difference is when
a majority restart together, through a power cut, a crash on the same input, or a careless deploy.

- **Synced:** they come back with their disks, close the epoch by [rule (c)](../docs/design/protocol.md), and lose nothing.
  Nobody is paged.
- **In memory:** confirmed writes that the bucket lacks may be gone. That is a second or two of them, thousands at
  peak, and up to a whole lease (15 s) if the bucket was failing too. Watchers may have acted on them.
- **And the cluster stays down**, unless the leader is among the survivors, until an operator runs `cairn recover`.
  That jumps the revision and compacts all before it, so every watcher must list again.

The last follows from rule (c), which trusts a disk that remembers an incarnation to hold all that it acknowledged. An
unsynced disk must therefore never remember, or a takeover would drop confirmed writes in silence. The trial gives the
disk a made-up incarnation, so that this holds even if the node is later restarted with a log.

## Chosen

Synced, and no flag. Two milliseconds do not buy a second set of promises, a second column in every fault test, and a
setting whose danger shows only on the worst day.
