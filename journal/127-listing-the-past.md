# A list of the past fetches ahead for its later pages

Decided on 2027-01-05: a long list at an old revision prefetches the old versions of the keys that come next, and keeps them in memory. Stands.

## The problem

The mix with `--cache-bytes 0` ran out of time at `-full`, and had been [left failing](69-corrected-tests.md#a-new-mix-that-ran-out-of-time).
Its closing inspection lists some 40,000 keys as they were 20 s before, in pages of 2,000, on each of five nodes. A page took 3 s.

    go test ./test/faults -v -run RandomMix/relayed -full -seed 8100

A list goes by key, but the bucket holds old versions in the order in which they were replaced. So each page wanted a version or two from
a large share of all the blocks, one request for each, and the next page asked for the same blocks again. A page also started with a batch of 32 keys and grew it
fourfold, which made four rounds of requests one after another.

## The options

| | |
|---|---|
| Cache blocks in memory when there is no disk cache | A block is 256 KB, of which a page wants 7. Every page would still decompress them all. Not built. |
| Keep whatever a page's own blocks hold for later pages | It costs no request, but each page would still lack a few versions, and wait for the bucket. Not built. |
| Load the snapshot before the revision | It needs the memory of a second database, as [43](43-reading-the-past.md) says. Not built. |
| **Fetch the next keys' versions along with the page's own, by whole chunks where that pays** | Chosen (a5f1f4b, d623e02). |

Prefetching must never make a list worse, which gave it its limits:

- A list may prefetch eight versions for each that it has read, and none until it has read 128. A short read costs what it did.
- One prefetch is at most 512 requests and 512 MB. Where the versions are spread thinly, as over an hour of history, it shrinks to fit.
- It is given up after 3 s or half of the request's remaining time, and its errors are ignored. A damaged chunk fails only the page that needs it.
- The versions take at most a quarter of the memory for reading ahead, and are dropped after 30 s.

## The numbers

The benchmark lists 40,000 keys of 6.7 KB from a bucket in memory that takes 50 to 300 ms for a request. The mix's times are for one
list on each node, taken with a print in `Inspect`, while the machine's load average was near 100.

    go test ./internal/storage/history -run '^$' -bench ListOfThePast -benchtime 1x

| | benchmark | its requests | a list in the mix | the mix |
|---|---|---|---|---|
| before | 56.8 s | 37,913 | 57 s, from [69](69-corrected-tests.md) | out of time |
| prefetching (a5f1f4b) | 2.7 s | 238 | 14.9 to 16.2 s | passed, with about 20 s to spare |
| and keeping what a page read past its end (d623e02) | 3.0 s | 222 | 3.8 to 5.0 s | passed; the inspections took 35 s of the 120 |

The mix itself is unchanged.

## What we got wrong

After the first step the benchmark was fast and the mix passed, and it looked finished. Timing the pages showed that every one still
waited for the bucket. We guessed that the load's values don't compress and so hit the limit of 512 MB, but they compress fourfold.

The cause was at the end of each page. A range reads one key beyond its limit to see whether there are more, and a batch gathers up to 2,048
keys before it hands any over. Those versions were taken from the prefetched ones and thrown away, so the next page began with a miss. The
benchmark read exactly its limit, and had no versions in memory to hold a batch back. A page now puts back what it did not use.
`TestAPageOfThePastLeavesWhatItReadBeyondItsEndToTheNext` waited for the bucket on 30 pages of 30 before that.

## What is still slow

The first page takes about 2 s, since it has earned little yet. A list from an hour ago at the fleet's size was not measured. Its versions are
spread over so many blocks that we expect it to take about a request for each key, as before.
