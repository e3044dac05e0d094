# One sync for a small batch

Decision: a small batch is written twice, in one write, over sectors that were made blank beforehand, and needs no witness. Appends bypass the page cache. 2027-01-08.

Replaced in part by [610](610-why-two-syncs-stay.md): twins were taken out again, and are kept as [a patch](540-twins.patch). Appends still bypass the page cache.

## The problem

Since [L12](bugs/bug-L12-the-last-batch.md) each batch was synced and then a witness of it, so that a damaged last batch does not pass for a torn one. That is four trips to the disk in a row: two writes and two flushes.
Leaving the witness out took 0.3 ms off a lone put and 0.6 ms off the median at the fleet's load. Nothing else on the path was worth as much.

The disk alone, in microseconds for a batch of 8 KB (ext4 on a virtual disk with a write cache and no FUA; medians of 400, two runs):

| | one writer | three | CPU |
|---|---|---|---|
| buffered, batch and witness | 288, 323 | 387, 436 | 75 to 110 |
| `O_DIRECT`, batch and witness | 281, 250 | 390, 403 | 46 to 76 |
| the same with `O_DSYNC` for `fdatasync` | 271, 259 | 399, 445 | 67 to 79 |
| `O_DIRECT`, two files and one flush | 227, 194 | 255, 250 | 59 to 79 |
| `O_DIRECT`, one write | 121, 120 | 197, 204 | 26 to 32 |
| **the same, of twice the bytes** | 125, 135 | 190, 217 | 32 to 42 |

So the trips count and the bytes do not, and only a single write gains much.

## What cannot work

- **Overlapping the two syncs.** A power loss may then keep the witness and not the batch, which is exactly what damage leaves.
- **Overlapping a witness with the next batch.** That is sound, but no write is acknowledged sooner than two syncs after it began.
- **Acknowledging before the witness.** The window is short, but in it the hole of L12 is open again.
- **Committing on three copies without witnesses, or two with.** It doubles the acknowledgements, waits for the slowest node, and changes the protocol.
- **Any single sync, if a cut write may leave anything at all in every block that it covers.** Then "all of it destroyed" is both a tear and damage, and one of them must be taken for the other.

## What we chose

The last point leaves a choice, and we take that state for damage, which is the safe side. The principle is still L12's: a log passes for whole only on *proof* that the next batch was never acknowledged.
The proof used to be an old witness. For twins it is a sector that is still blank. [The patch](540-twins.patch) has the rules.

- **Blank is a pattern of the salt.** Zeros are what damage leaves too, and a fixed pattern could be planted in a value.
- **Blanks are written ahead by the appends, and only by small ones.** If `Prepare` did it, a log at 200,000 writes a second would write every byte twice.
- **Room is announced one sync after it was blanked.** Our first sketch did both in one write. A crash could then keep the announcement and lose the blanks.
- **Two copies.** With one, a power loss that spoils the single block of a small batch would pass for damage, and one sector that went back to blank for a tear. With two, damage to either is even mended.
- **Whatever is not twins skips the room**, so the proof is never overwritten. That spared a new field in the manifest.
- **At most 32 KiB for the pair.** Each block is written twice, blank and then full, so a batch of 16 KiB costs 64. It was 64 KiB when the figures below were taken.

## What it gains

A quiet 32-core machine, three nodes on one disk. Each change was switched on and off in one running cluster, in both orders, for six runs. The fleet's load is
`bench load --scale 0.2 --tasks 9 --rate 3000`, for 2.5 to 3 s at a time. A lone put is the median of 180, with the stock client, at each node in turn.

| | p50 to the last watcher, ms | p99 | cores |
|---|---|---|---|
| before | 2.71 to 2.96 | 5.63, 5.72, 5.73, 6.14, 8.79, 13.5 | 4.48 to 4.76 |
| `O_DIRECT`, and all that [541](541-packets-and-wake-ups.md) kept | 2.63 to 2.96 | 5.41, 5.60, 5.72, 5.80, 5.88, 16.3 | 4.32 to 4.51 |
| **and twins** | 2.09 to 2.63 | 4.37, 4.61, 4.85, 4.89, 5.03, 18.0 | 4.44 to 4.73 |

The worst figures of each row are from one run, in which everything was slow. Twins cost about 3% more CPU, since a quicker log makes smaller batches.
In an earlier set of six runs `O_DIRECT` alone took about 0.15 ms off the median and 0.5 ms off the p99, in five of them. [13](13-log-writes.md) had seen 20 µs, with one sync and no cluster.

| a lone put, ms | at the leader | at a follower |
|---|---|---|
| etcd 3.7 | 1.24 to 1.51 | 1.59 to 2.00 |
| before | 1.22 to 1.42 | 1.43 to 1.67 |
| after | 0.95 to 1.20 | 1.08 to 1.36 |

## What it costs

- A batch of one block writes 16 KiB, where it wrote 8. It takes half the syncs.
- **A segment that goes back to an older, sound state is noticed later.** The witness was in another file, so it told if only the segment had gone back, as when a disk drops a write that it has acknowledged.
  Twins get a witness within 100 ms, off the path. Until then that case is the [rolled-back disk](../docs/reference/formats/wal.md#what-cannot-be-told) that the protocol allows for in a minority.
- **A power loss can pass for damage**, if the disk garbles sectors in a way that leaves neither twin whole and no telling blank. The node then catches up like a new one.
- `test/power-cuts` cannot lose a write that has reached its loop device, so with `O_DIRECT` it would not notice a missing flush. The tests on `memfs` would. Its stage `teeth` builds a log that is buffered.

## Tests

`twins_test.go` cuts the power at random among twins, destroys every subset of a pair's blocks, spoils each block as it is being written, and rolls a segment back. Seven mistakes were put in by hand, and each was caught:
the room is not checked; a restart does not skip it; nor does a large batch; only two blocks are searched for a blank; the whole room is; blank is zeros; room is announced that was never blanked.
`test/power-cuts three teeth` passed at 800 writes a second. The test of an append's operations asked for two writes and two syncs, and now asks for the exact operations of each append in a segment.
