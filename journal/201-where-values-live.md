# Where large values live: our own segment files, or Pebble

Every value was in the Go heap, where 4 GB took 8, and 40 GB fitted nowhere. A state now keeps only a large value's id, and
`internal/storage/values` keeps its bytes on the local disk. That is a cache: it needs no order, no durability and no transactions.
It must take 30,000 values a second, read as many, never make a writer wait, and leave the disk to the local log's syncs.

**We chose [segment files](../docs/reference/formats/values.md).** They take less than half of Pebble's CPU and resident memory, and can
read on condition that they need not wait. They are no better for the log's syncs.

## The candidates

All four are in the commit "values: add Pebble as a second engine, and a benchmark of both", behind `-engine`.

- **Segments.** Each value is compressed alone and appended to a file. An index without pointers says where. Every 256 KiB is handed to the disk at once.
- **Unpaced** is the same, but leaves it to the kernel when to write.
- **Pebble blobs** is Pebble 2.1.7 with values in blob files, no log of its own, 64 MiB memtables, a 384 MiB cache that includes
  them, and its fastest compression. Since Pebble may stall a write, values queue in front of it. We tried no other settings.
- **Pebble inline** is the same without blob files.

## What they cost

    GOMAXPROCS=8 go test ./bench/values -run - -bench Replace -benchtime 1x

This fills the cache with the fleet's 600,000 keys and 4 GB. Then it reads and replaces 30,000 large values a second, chosen
unevenly, with markings and sweeps when they are due: 30 s warm, and after reopening 15 s cold, with the files evicted from the page
cache every second. The host of this virtual machine may still have had them. Beside it a block is written and synced every millisecond.

Each figure is the median of three alternating runs, with the range where it matters. **The machine and its ext4 disk were
shared**, with a load average of 11 to 135 on 32 cores, so the tails are largely other people's. CPU includes making the values and marking.

| | segments | unpaced | Pebble blobs | Pebble inline |
|---|---|---|---|---|
| CPU for each write, warm, µs | **41** (39 to 44) | 39 | 94 (91 to 95) | 123 |
| the same, cold | **68** (67 to 71) | 64 | 127 (114 to 131) | 136 |
| put p99, warm; cold, µs | 107; 201 | 90; 123 | **27; 40** | 30; 43 |
| get p50, warm; cold, µs | **7**; 99 | 7; 19 | 34; 97 | 28; 37 |
| get p99, warm, µs | **68** (52 to 73) | 54 | 667 (348 to 945) | 616 |
| get p99, cold, ms | 1.9 (0.8 to 3.5) | 2.5 | 2.9 (1.3 to 3.5) | 4.0 |
| bytes written for each byte put, warm | 0.76 | 0.82 | 0.72 | 1.36 |
| files after the fill; at most, GB | 2.0; 3.5 | 2.0; 3.2 | 1.9; 5.2 | 2.0; 3.4 |
| heap, MB | 23 | 23 | 58 | 56 |
| resident, warm, with the benchmark's own, MB | **494** | 482 | 1,171 | 1,254 |
| fill, s | **4.1** | 2.0 | 13.2 | 13.4 |
| reopen, cold, s | 0.5 | 0.4 | 0.7 | 10.0 |
| sync p99, idle; warm; cold, ms | 3.8; 4.0; 4.5 | 1.1; 3.8; 3.9 | 3.9; 3.0; 5.0 | 2.3; 5.2; 6.6 |
| sync p99.9, cold, ms | 7.6 (3.9 to 19) | **59** (51 to 66) | 8.7 (4.4 to 8.8) | 11 |
| runs in which puts were refused | 1 | 0 | 0 | 2 |

Pebble's put is quicker because it only copies, and compresses later. Its heap includes our own table of marks. Each run with
refusals had a sync of 0.7 to 2.2 s: the disk stood still, and the 64 MiB for waiting values filled. A put did not wait for it.

## The log's syncs

The sync p99s above say little, since the idle ones ranged from 0.5 to 16 ms. So `-bench Syncs -length 20s` rests and writes by
turns, fifteen times, and others' work falls on both alike. Pebble's compactions run on into its rests, which hides some of its effect.

| sync p99, resting and writing, ms | run 1 | run 2 | run 3 |
|---|---|---|---|
| segments | 2.9, 3.8 | 3.2, 3.8 | 1.9, 2.2 |
| Pebble blobs | 3.6, 4.3 | 3.0, 3.7 | 3.0, 4.2 |

So the segments lengthen a sync's p99 by 15 to 30%, and its median by 2 to 6%. Pacing shows only further out: without it, the
cold p99.9 was over 50 ms in every run. There the eviction forces out what the kernel has gathered, as a shortage of memory would.
None of this has been measured on a quiet disk.

## Ten times

One run of the segments with `-scale 10 -length 70s`, at a load average of 111. It was too short for sweeps to reach a steady state.

| | |
|---|---|
| fill | 40 GB in 87 s, into 19.7 GB of files, which grew to 28.8 |
| heap | 215 MB for 7,000,000 values, garbage included: 31 bytes each |
| reopen, cold | 6.0 s |
| warm | 30,000 a second at 45 µs; get p99 91 µs; sync p99 5.8 ms, against 5.4 idle; 0.3% of puts refused |
| cold | 29,000 a second at 74 µs; get p99 6.0 ms; **sync p99 23 ms**; 6% of puts refused |

With no page cache this disk was not enough at that size. **One sync during the fill took 8.4 s.** We don't know why: stalls of 1.5 s
came while a cache was resting too, but 20 GB written flat out is a likely cause. `Fill` waits for the disk and has no other limit.

## What else decided it

- Pebble has no read that refuses to wait. Only what is still queued would be at hand, so a step could never use the page cache.
- Pebble ends the process on corruption unless told otherwise. Healing a wiped or rotten directory would have been ours to write, and was not built.
- Pebble brings 19 more modules. The segments are about 1,100 lines that we must keep right, but a mistake in them costs a miss, since every answer is checked.

## Wrong guesses

- **That values compress fourfold.** One at a time, with s2, the fleet's compress 2.06 times, and no better in Pebble. A tenth of them
  are noise. Plan for files of three quarters of the data's size. zstd and dictionaries were not tried.
- **That an engine would write several times as much.** With blob files Pebble wrote no more than we do. It paid in space, which was still growing when the runs ended.
- **That `Put` could write for itself,** since a write only reaches the page cache. The first version did, under a lock that
  was also held while pacing, so one stall of the disk would have stopped every writer. Records now wait in memory.
