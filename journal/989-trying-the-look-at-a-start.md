# Trying the look at a start, and the bound on repeated uploads

2027-01-10. Someone who wrote neither change tried both on real processes: three nodes, the emulator and the tools, on two cores of a busy machine. No bug was found in either.

## An index beyond a gap ([987](987-three-more-models.md))

**Races.** `CheckedHead` lists the indexes, and then reads the head again. A leader's index lists only chunks that a head has named, so a leader that goes on meanwhile raises no alarm. A backup's heads have counter 1, and are exempt.

**Healthy clusters.** Writers ran while nodes were killed or stopped, and `status`, `verify`, `backup` and `restore` ran in loops. Retention and restore period were 5 s.
A request took 5 to 60 ms, a listing 0.1 to 0.9 s, 2% took up to a second more, and 1% failed. Nothing was refused as rolled back.

| cluster | `--chunk-bytes` | starts, ready in 30 s | `status` | `verify` | `backup` | `restore` | confirmed writes, missing |
|---|---|---|---|---|---|---|---|
| new | 4 KiB | 4 of 7 | 14 | 4 | 0 | 1 | 8,187, 0 |
| recovered | 4 KiB | 2 of 3 | 8 | 2 | 0 | 0 | not checked: the node was still starting |
| restored | 24 KiB | 4 of 4 | 7 | 4 | 1 | 1 | 5,617, 0 |
| imported | 24 KiB | 3 of 3 | 6 | 4 | 1 | 1 | 4,784, 0 |

The tools' columns count runs that succeeded. Six more were cut off when their phase ended. `verify` of a backup under way only ever found it unfinished.
The deletion grace is five minutes, so no deletion raced with a look.

**The true case.** A head at revision 689 and its records were put back, with two disks of that time and an empty one. The chunks and indexes from its tip to entry 3,253 were deleted by hand.
Without the change, `status` and `verify` call this sound. With it, all three nodes and all four tools refuse. `cairn recover` asks for `--accept-loss`, and then keeps all 4,473 confirmed writes.

## The backlog

`--backlog-bytes` was 1 MiB and `--chunk-bytes` 256 KiB. Writes of 3.6 MB/s went on throughout, and an outage of 10 s left about 36 MB. No write failed or was lost.
The outage's writes were flushed in 4.0 s by a sound bucket, and in 8.2 and 11.2 s by one that failed a third of all requests. With those failures, in one run each:

| | backlog after 24 s more of writes | empty, after the writes stop |
|---|---|---|
| with the bound | 20 MB | 4.2 s |
| without | 42 MB | 11.0 s |

## Runs that went wrong, and what is open

- The first row was disturbed by a mistake: two other scripts used its emulator, and one began an outage. Its three slow starts overlap that.
- **One start took 32 s before it logged `starting`**, in the second row. It was a killed leader, with slow listings and a flush far behind. Three tries to repeat it took 2.6 to 3.6 s, with 8 to 37 reads of chunks.
  A guess is `findLaterChunk`, which is older, and reads a successor's inherited chunks one at a time.
- A fifth cluster never became ready in two minutes, since its requests to the emulator stalled. A build shared the two cores, and the emulator held all the earlier objects. The cause was not established, and the run was not repeated.
