# A small write's cost beside the step

Decision: new values go straight to the cache's files while the disk keeps up, the checkpoint trusts that, a young base is replaced less often, and whoever walks many records overlaps its waits for memory. 2027-01-10. Stands.

## The problem

Of a small write's CPU the steps are a sixth. A quarter went to the cache of values, the checkpoint, the index and the chunks' previous values. [1140](1140-a-series-of-writes.md) has the benchmark, and the whole result.

## What each change gains by itself

Single profiles on 16 busy cores, in µs a write on three nodes, scaled as in 1140. The files were in memory before and on a disk after, which counts against the first row.

| change | before | after | what it costs |
|---|---|---|---|
| `PutAll` writes 32 KiB or more at once. A value was copied into memory, queued, found again, written and moved: four lookups under locks that two cores shared. | 6.6 | 4.3 | The copier may wait 100 ms for a disk that hangs, once, and then uses the memory as before. |
| The checkpoint skips the revisions whose values the history has all put. It looked each up again. | 1.3 | 0 | A copy that the cache has lost in that second is now restored by the next marking, and not at once. |
| A base under 10 s old waits for four times the trail. With 300,000 keys one was written for every flush. | 1.4 | 1.0, on another machine | At the highest rates a restart replays up to four times as much. Below about 10,000 writes a second nothing changes. |
| Previous values are looked for 32 at a time, and a page of records is found by division. | 3.0 | 2.0 | |
| Keys are sorted by counting, and fetched 32 at a time. | 4.5 | 3.3 | 8 bytes for each change of a batch. |
| The hub fetches the keys of 32 records together. | not resolved | | |
| Known headers' names, and values that repeat, are not checked again. | 1.1 | not resolved | |

## Tried or weighed, and not kept

- **A trail that is not compressed** would save 0.4 µs on each node, and the page cache would take as much for the larger files.
- **Forwarded requests that are not compressed** would save 1 µs, and add to the bytes between zones.
- **A cache of whole blocks of headers** would suit this generator, whose timeouts repeat. A real client's differ in each call, and shift HPACK's table.
- **On tmpfs a value costs three system calls to read,** since that refuses `RWF_NOWAIT`. Profiles with the files in memory overstate the cache by about 1 µs.
