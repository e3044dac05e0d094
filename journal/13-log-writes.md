# How the local log writes

Replaced in part by [540](540-one-sync-for-a-small-batch.md): appends bypass the page cache.

A write is confirmed after two logs have synced it, so one append is on the path of every write. The load is
3,000 to 30,000 entries a second, of 6.7 KB on average; a local cluster puts three logs on one disk.

## The measurement

`BenchmarkThreeLogs` offers three logs the same open-loop load for 3 s from a *fresh* start, so it includes writing
spare segments. It reports the time from an entry being due to its being synced. Its values average 6.9 KB (the
largest is 137 KB), and s2 shrinks them 3.9 times, in 5 µs each. The variants are in ce54db3 ("wal: measure a smaller
fill step too"), and the losers went in 892bb2b ("wal: keep buffered writes with s2, and drop direct I/O").

    VARIANTS="buffered buffered+s2 direct+s2" go test ./internal/storage/wal -run '^$' -bench ThreeLogs -benchtime 3x

ext4 on a virtual disk, 32 cores, shared with other work (load average 6 to 20). Microseconds: the median of five
runs, or each run where there were fewer. Single runs' p99 varied up to 40-fold with the neighbours, so only large or
consistent differences mean anything.

| variant | 3,000/s p50 | p99 | 30,000/s p50 | p99 |
|---|---|---|---|---|
| buffered, `fdatasync` | 197 | 1,107 | 654 | 4,151 |
| `O_DIRECT`, `fdatasync` | 178, 219 | 1,106, 1,967 | 739, 1,101 | 2,788, 24,895 |
| `O_DIRECT` and `O_DSYNC`, `fdatasync` | 297, 510 | 1,432, 5,164 | 963, 1,660 | 2,741, 11,780 |
| **buffered, s2** | 186 | 1,333 | 379 | 1,959 |
| `O_DIRECT`, s2 | 166 | 1,341 | 391 | 2,305 |
| buffered, s2, sparse files not written beforehand | 523, 346, 296 | 16,451, 858, 2,776 | 926, 496, 543 | 52,533, 1,355, 3,026 |
| buffered, s2, spares written 64 KB at a time | 182, 178, 208 | 1,016, 14,203, 2,054 | 549, 385, 391 | 2,924, 1,502, 1,452 |
| `O_DIRECT`, s2, spares written 16 MB at a time | 161, 256 | 20,358, 30,328 | 339, 398 | 26,928, 34,157 |

The `O_DSYNC` row is unfair to it: the variant kept its `fdatasync`, so it paid for two flushes. `O_DSYNC` alone was
not measured; it could save one system call, not the flush.

## What we chose

- **s2, on any batch larger than a block.** Its cost at small batches is lost in the noise. At 30,000 a second it
  takes 40% off the median, and it writes a quarter of the bytes.
- **Buffered writes.** We expected direct I/O to win. It was 20 µs ahead at the low rate and no better at the high,
  within the spread between runs. That does not pay for aligned buffers, `unsafe`, and a fallback for file systems without it.
- **Files written beforehand**, which nearly halves the median at 3,000 a second. A fresh node starts at once on a
  sparse file, and moves to a written one as soon as `Prepare` has made it. After that, trimmed segments are reused.
- **Spares are written 256 KB at a time, each step synced.** Writing one whole put 20 to 34 ms into the p99, in every run:
  the appends queue behind it. 64 KB was no clear gain.
- **`Trim` does no I/O**, and moving to the next segment costs one `open`.
  `TestAPreparedLogAppendsOnlyABatchAndItsWitnessInBoundedSpace` holds an append to exactly that, and to the [witness](bugs/bug-L12-the-last-batch.md) that came later.
