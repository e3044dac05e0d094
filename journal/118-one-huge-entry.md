A huge block is written and restored in pieces, in the same format, and the archive's memory follows one limit. 2027-01-05. Its reason for keeping the format is superseded by [186](186-no-older-builds.md). The rest stands.

# One huge entry, and one budget for the archive

A deletion is a small entry, but its chunk holds every value that it replaced, up to 256 MiB. Forty-eight chunks could be built
at once. The [window of uploads](115-a-slow-link-to-the-bucket.md) now counts replaced values, and sends such an entry alone.
That left the cost of one. Its block was built by appending, and then compressed into an object that also grew by appending.

    go test ./internal/storage/archive -v -run HugeDeletion

MiB allocated for a deletion of 62 MiB:

| | the object | to pack it, before | after | to restore it, before | after |
|---|---|---|---|---|---|
| random values | 62 | 739 | 64 | 133 | 78 |
| values that compress | 15 | 481 | 17 | 80 | 22 |

We had guessed three or four times the size for packing. It was twelve: a slice that grows by a quarter at a time allocates
five times its final size, and there were two.

On one real node with 360,000 random values of 6.7 KB, ten deletions of 36,000 keys at once took the resident memory from
4,427 MiB to a peak of 12,349 before, and from 4,059 to 5,358 after. A restart then peaked at 7,001 and at 5,595. These are single runs of a
script that is not kept, with no limit on memory, so they include the garbage that the collector is allowed. The later build
also counts replaced values in the backlog.

## The options

- **Split a record over blocks.** It would bound everything, a watch's replay too. But it is a new format, and in a rolling
  upgrade the older nodes must read what a newer leader writes. Not built.
- **Stream the upload.** It would save the object too. But a put needs its length first, and the bucket's interface, which
  takes bytes, would change for every backend. Not built.
- **Pieces.** Long blocks were already compressed 256 KiB at a time, for the collector's sake. So the writer can make one piece
  at a time, and the bytes are the same as before, which a test checks. It compresses twice, first only to learn the size.

A restore needs the entries and not what they replaced, and those values come last in the block. So it unpacks only the first
pieces. The library cannot decode a part of a block, so 20 lines of ours step over its elements to find where a piece ends. The
library still does the decoding, and if that fails the block is unpacked whole.

A watch does need the replaced values, so replay takes the object and the unpacked block. Readers of large blocks now share a
budget and take turns, where each used to have a copy of its own at the same time.

## One limit

`TransferBytes` bounds one call's downloads, and the downloads of history by all callers. The kept tables, a snapshot's parts,
a fold and a restore's decoding are shares of it (`budget.go`), which by default come to the constants that they replace. Three
things had been counted wrongly: a pipeline admitted an item before weighing it; `verify` weighed a chunk without its replaced
values, and decoded 64 at once; and a spare buffer of any size was used for a chunk of any size, so all grew to the largest.
