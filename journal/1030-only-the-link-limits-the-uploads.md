# Only the link limits the uploads

Decision: no limit counts chunks for each head, a built chunk counts by its object, and what waits for a slow store's answers may wait on the disks. 2027-01-10.

## The problem

An outside test ran 30,000 writes of 7 KB a second in miniature. After five seconds of errors, writes stayed at a third on a store that takes one put a second to a name, and at an eighth with puts of 2 s.
Four limits turned latency into throughput, and each hid the next.

| limit | at ten times the fleet |
|---|---|
| 48 unnamed chunks, and a spilled chunk was a quarter of an ordinary one | a drain carried 190 MB for each head, and the writes bring 420 MB a second |
| 256 MiB in flight, counted as records with the values that they replaced | 0.6 s of writes |
| all that is unnamed had to fit `--backlog-bytes` | 3.6 s, where three puts of 2 s take 6 |
| one index of 256 chunks for each amendment | a drain names 700 in that time, so the head would have grown without end |

The first is the outside test's finding. The others are arithmetic, and the simulation has a planted mistake for the third.

## The options

| option | |
|---|---|
| Raise the 48 | It moves the cliff. |
| Put an index of the chunks first, and name only that, as [900](900-the-formats-of-this-round.md) planned | A leader's index beyond the tip is what proves that a head was put back. A leader that died between the two puts would have halted its successor. It also adds a put in a row. |
| Spill always, and upload from the disk | Every write is packed and written once more on every node. |
| **The head lists any number, and they are folded afterwards** | Chosen. A chunk takes 400 bytes of three or four heads. |

The queue of uploads is now package `upload`, and holds no records. That ended `releaseUploads`: an upload whose entries have left the log is cut again from the spill, if it fails.

## What we got wrong

- **Spilling whenever half of the memory was on its way** made small healthy clusters spill for ever. It now takes a store that needs two seconds to name a chunk.
- **With chunks of 2 KB the heads filled the link.** Each was slower than the last, which let more chunks land, until one put took 15 s. So chunks under 16 KiB keep the old limit, and none is added while a head has used a quarter of the lease.
- **A late head counted as an outage while the chunks were landing,** and writes that outran the link were excused. Now it is an outage only once nothing lands. What was spilled before that is excused afterwards, or the memory stayed full for over a second.

## A story that had to change

`TestABacklogDrainsThoughTheDisksOnlyKeepPaceWithTheWrites` got its spilled chunks of 1 KiB from the peers' window, which no longer bounds them. It now gets them from a small backlog, and its limits are the same.
Its planted mistake, by which each spilled chunk called for the next, is gone. In twelve settings of the backlog and the disks it no longer kept a drain from ending, since chunks that fall behind are now spilled together.

## Runs

The outside test's miniature: 300 writes of 7 KB a second, with `--chunk-bytes 168KiB --backlog-bytes 15MiB`, and five seconds of errors. The figures are writes confirmed a second, from 25 to 45 s later, in spans of five seconds. The machine was shared.

| the store | before | after |
|---|---|---|
| one put a second to a name | 71 to 100 | 298 to 300 |
| puts of 0.5 s | 115 to 148 | 299 to 300 |
| puts of 2 s, two runs | 31 to 37 | 284 to 306, with 10 to 16 MB on the disks throughout |
| the profile `gcs` | 68 to 106 | 289 to 306 |
| the profile `s3` | 140 to 299 | 295 to 304 |

At the target's own 70 MB a second to the bucket, made of 500 random values of 70 KB a second, with chunks of the usual size, `--memory-bytes 16GiB` and `--backlog-bytes 512MiB`, one run each:

| the store | before | after |
|---|---|---|
| puts of 2 s | 281 to 498, with 630 MB still on the disks after 30 s | 491 to 507, with 166 MB |
| the profile `gcs` | 498, and then 189 to 333 as the machine grew busy | 407 to 604 |

With 8 GiB and a backlog of 256 MiB, on a machine whose load average was 250, the new build made only 200 to 420 with puts of 2 s. Those chunks were of 32 MB, and six fit the memory for uploads.
30,000 writes a second were not run.

## What is left

- A winner that has just started, or has long been without a leader, walks the unnamed chunks, which in a drain can now be hundreds. It lists 64 folders at a time, so 300 of the fleet's take about 20 round trips. Chunks of over 16,000 small writes still take one each.
- While the store is that slow, the spill is never empty. A change of `--replicas` or of the encryption key waits for that.
- The bytes in flight are in memory, so a node of 8 GiB carries 128 MB a second with puts of 2 s.
- Writes of 1 MB that keep a small backlog full wait in longer stalls than before, of 250 to 550 ms where the p99 was 190, at the same rate. A larger `--backlog-bytes` ends that. The likely cause, which is not proved, is that
  the window counts compressed bytes, so the whole backlog goes up together and its room comes back at once.
