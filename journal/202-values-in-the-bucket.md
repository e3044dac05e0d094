# Values in the bucket, and a restore that reads none

With large values out of the heap, a node needs only the keys to vote. But snapshots and chunks mixed keys with values, so the keys of
40 GB could be had only by reading 40 GB, and as much again in chunks. And a node whose disk had lost one value had no way to get just that.

## The layout

A snapshot's part is now blocks of values, a table of the blocks, and the keys. A chunk whose entries are mostly large values also has their
summaries. [The formats](../docs/reference/formats/snapshot.md) have the rest. These choices were reasoned, not compared:

- **The tables list blocks, not values.** A row for each of 6,000,000 values would be a second copy of the keys. A row for each block is a
  fortieth of that. The price is one wasted request when a snapshot has another version of the key, which only reads of the past meet.
- **A state does not say where its values are.** It would have to change with every snapshot, on every node.
- **Summaries are a second copy,** and only where the blocks are eight times as large. Taking them out of the blocks would have made a watch read two ranges.
- **One call takes all the keys.** The newer values of any range of keys lie in every chunk since the snapshot, so a refill by ranges would read those
  chunks once for each range. A fork must write in key order, so it first copies the values to a temporary file.

A chunk stores a previous value only if its writer had it at hand, so two attempts can differ, and the name says which were omitted. That made
a trap. Rebuilding the indexes picks among the chunks that end at one position. It could have picked the attempt that no head had named, while
a deletion of it was on its way, and the other would then have been swept too. So the sweep spares every attempt at a live chunk.

## The replay was the slow part

    go test ./bench/archive -run - -bench Restore -benchtime 1x -scale 10 -behind 3

restores 6,000,000 keys from the emulator, at 50 to 300 ms a request with 1% failing. It has as many keys, entries, parts and chunks as 40 GB would,
but its values are zeros, to fit the disk. The emulator shares the process, the entries have no request ids, and each row is one run on a machine
whose load was between 30 and 120 on 32 cores.

| | entries since the snapshot | seconds | CPU seconds | requests | GB read |
|---|---|---|---|---|---|
| changes in a map, 64 requests at once | 24,000,000 | 91 | 150 | 10,944 | 1.36 |
| changes in sorted lists, 256 at once | 18,000,000 | 25 | 47 | 8,538 | 1.04 |
| **and a run is applied while the next is read** | 18,000,000 | 21 | 46 | 8,528 | 1.04 |
| the same on four cores | 18,000,000 | 20 | 45 | 8,529 | 1.04 |
| the same, with chunks that weigh as much as the snapshot | 6,000,000 | 7 | 19 | 3,671 | 0.40 |

The guess was that the bucket would be the limit. But 57 s of the first row were one goroutine waiting for memory: 23 s joining the chunks' maps, and 34 s
sorting their keys and editing the tree with versions that lay all over the heap. Each chunk's changes are now sorted where they are decoded, and stay
encoded until one merge makes the versions in key order. Editing the tree fell from 22 s to 3 s. The map is the parent of
"store: keep a run's changes in sorted lists, and merge them". The heap peaked at 2.6 to 4.4 GB with `GOGC=100`, and held 1.05 GB afterwards.

`-bench Refill` has real values, for 600,000 keys (4 GB) and four times as much in chunks. The keys took 3.8 s and 0.38 GB. All the values then took 16 s,
3,277 requests and 11 GB, which is nearly all that was there: a block of 256 KB is read if one value in it is live. Ten times that was not run.

## What went

A deletion could store 256 MiB of previous values, so such a block was written in pieces, partly unpacked by a parser of s2's elements, and shared
between readers by weak pointers. A record now stores at most 2 MiB of large ones, and all that is gone. `Admit` stays, since an entry can be 47 MiB
and a deletion can replace a million small values. Such a block is now built whole in memory, which its record's size accounts for.
