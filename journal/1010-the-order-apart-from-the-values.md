# A chunk keeps the order apart from the values

Decision: a chunk has its records in the order of the log, and its values of 1 KiB or more in blocks in the order of their keys. A previous value is a difference from its successor,
made by our own hundred lines and not by a library. 2027-01-10. [The reference](../docs/reference/formats/chunk.md) has the bytes.

Times are from a machine that was several times oversubscribed. Each is the least of many short passes, unless it has a range.

## The problem

Once [a value is packed](1000-a-value-is-packed-once.md), the block's compression no longer finds a previous value in its successor, and the chunk doubles. And every reader of history read
every value: a watcher of a hundredth of the keys, if that was more than one revision in 512, downloaded all of it.

## Which difference

Each cell is the bytes and microseconds for one previous value. The objects are those of [250](250-compressing-a-value-once.md). Unpacking one version takes 9 to 14 µs, whatever follows.

| | a pod, 7.2 KB | a node, 9.2 KB | 35 KB of JSON | the fleet's, 6.9 KB | garbage |
|---|---|---|---|---|---|
| the successor, packed | 2,375 | 3,982 | 5,745 | 1,856 | |
| zstd, with the successor as its dictionary | 149; 58 | 55; 50 | 198; 121 | 232; 56 | 0.3 KB |
| the same, without the ends that they share | 148; 49 | 50; 34 | 168; 81 | 268; 37 | 0.3 KB |
| s2, with a dictionary | 174; 20 | 48; 20 | 248; 68 | 340; 13 | 33 KB |
| the same without the ends, and zstd over a block of them | 115; 19 | 23; 15 | 153; 33 | 262; 13 | 33 KB |
| copies of 8 bytes or more, and zstd over a block | 89; 7 | 28; 10 | 151; 25 | 338; 8 | none |
| **copies of 32 bytes or more, and zstd over a block** | **49; 9** | **28; 7** | **75; 26** | **222; 14** | none |

We set out to use zstd. At 30,000 writes a second it would take 1.7 cores, even for values that share nothing, since it prepares its tables for each dictionary. s2 makes a gigabyte of garbage a second,
and its dictionary ends at 64 KB. Longer copies were expected to cost bytes, and saved them: a short match is better left to the entropy coder, which also sees the neighbours' differences.

A profile of a leader at ten times the fleet then had the search at 6% of its CPU. Taking off the shared ends first, and probing every third byte, took the fleet's from 8.7 µs to 1.8, for 3% more bytes of difference.
A pod with eight scattered edits went from 5.1 µs to 4.5, and from 87 bytes to 112.

**What is left is the unpacking.** In that profile chunks were 31% of the leader's 4.2 cores, against about 0.75 cores before, by scaling an earlier profile: 13% to unpack the two versions, 7% for zstd over the blocks, 6% the search and 3% the cache.
Only storing previous values whole would avoid it, at twice the bytes. A previous value that is in the same block costs nothing, which spares a hot key all of this.

## What differs from the plan in [900](900-the-formats-of-this-round.md)

- **Plain values are compressed.** Kubernetes' objects stay plain, because they shrink only beside each other. They share their block's zstd frame with the differences, so one layout serves both.
- **Values under 1 KiB stay with their records,** as before. So a chunk without long values is the old format, and one decoder reads both. A restore pays for it: it reads 169 bytes for each of the fleet's entries, where it read 83.
- **No record points at its value.** A block's items name their changes, and the directory has the shortest key between two blocks, about 8 bytes each. It is in the indexes too, so the records and the values of a read are fetched in one round.
  Pointers in the records would have taken two.
- **A deletion's previous value is a difference from nothing,** and so is compressed again. Its stored form depends on the cache that it came from, and two attempts at a chunk must have the same bytes.

The old writer is gone. So a lost chunk of v0.4.0 with long values can be put back from a disk cache, but no longer from the records in a node's memory.

## What it came to

| | before | after |
|---|---|---|
| bytes for each byte of new packed values (`BenchmarkUpdates`) | 2, with packed values in the old layout | 1.19; 1.10 if the values come plain |
| three minutes of the fleet's history | 1.33 GB, in v0.4.0 | 0.97 GB |

`BenchmarkScan` reads 200,000 updates of 7 KB with their previous values, at S3's latency and with four decoders. Its scans are so short that the narrow ones mostly time their first round of requests.

| keys wanted | bytes a revision | revisions a second |
|---|---|---|
| all | 1,961 | 67,000 |
| a tenth | 285 | 200,000 |
| a hundredth | 114 | 372,000 |

That is one run, beside other work that left it few cores. At that rate an hour of ten fleets, 108,000,000 revisions, takes 27 minutes, and 5 for a narrow watcher. No such hour was replayed.

## Wrong guesses

- A narrow scan first fetched the footer of every chunk that no index had yet. That cost a watcher who was a little behind a round of requests, and a storm of small values a fifth more bytes. It now does so only where values are apart.
- Neighbouring blocks always went into one request. With whole records, a page of the past then took longer on a slow link than with a request for each. A reader that waits now takes four at a time, and only a prefetch takes more.

## A buffer that grew

A chunk of 1 MB values that do not compress outgrew its buffer, which the runtime then enlarged by a quarter at a time. That was a quarter of such a leader's CPU. The buffer now starts from the stored size, and doubles.
