# A value is packed once, unless it needs its neighbours

Decision: in a busy cluster, the node that a client asks packs a large value with zstd, and all else carries those bytes. A value stays plain where packing it alone would cost bytes that matter. 2027-01-10.
It builds that part of [900](900-the-formats-of-this-round.md), and amends [981](981-zstd-on-a-busy-stream.md).

## The problem

At ten times the fleet a value was compressed about 24 times, twice of them with zstd on the commit path. [981](981-zstd-on-a-busy-stream.md) took zstd off a busy stream, for 28% more bytes between zones.
The cache's s2 does not fit 40 GB on a disk of 25. The plan was to pack every large value once. The condition was that no bytes, between zones or to the bucket, get worse than in v0.4.0.

## The plan failed its condition

These are bytes for each value, then the µs to pack and unpack it in a loop. The benchmark's values are those of over 1,000 bytes, a tenth of the text's being noise.
The pods and nodes were made with Kubernetes' own types, encoder and field manager, for 300 made-up applications. They are not from a cluster.

| | the benchmark's text | its pods | pods | pods as JSON | nodes | random |
|---|---|---|---|---|---|---|
| plain | 8,134 | 8,134 | 8,064 | 10,606 | 8,790 | 8,134 |
| **a zstd stream, as between zones** | 2,595 | 1,020 | 1,164 | 1,099 | 1,916 | 8,126 |
| **s2 blocks, as in a snapshot** | 3,661 | 1,790 | 1,503 | 1,567 | 2,363 | 8,129 |
| alone, s2 | 3,964; 10, 4 | 2,985; 8, 3 | 3,428; 9, 3 | 3,930; 12, 4 | 5,054; 8, 3 | 2, 1 |
| the same, and then the stream | 3,064 | 1,534 | 1,479 | 1,838 | 2,106 | |
| alone, s2 and Huffman | 3,175; 26, 10 | 2,340 | 3,026 | 3,417 | 3,891 | 12, 1 |
| **alone, zstd fastest** | 2,796; 35, 9 | 2,055; 29, 8 | 2,882; 43, 11 | 2,973; 50, 15 | 3,618; 51, 14 | 2, 2 |
| alone, zstd default | 2,792; 47, 9 | 1,999 | 2,786 | 2,879 | 3,558 | 6, 1 |
| alone, zstd better | 2,738; 119, 8 | 1,975 | 2,717 | 2,804 | 3,526 | 29, 1 |
| zstd fastest, with two other values as its dictionary | 2,578; 45, 14 | 957; 29, 9 | 1,245; 48, 19 | 1,153; 45, 18 | 2,379; 54, 14 | 13, 1 |

So packing alone costs the text 8% between zones, and **a pod 150%**, and nearly doubles a pod in the bucket. A cluster confirmed the first: 3,309 bytes between zones for each of the fleet's writes, against 3,118.
The prototype had looked like a gain in bytes only because it was measured in a flood, on text.

| option | |
|---|---|
| A dictionary that the cluster learns | It wins every column, with only two values in it. But every reader of every object would need it, its loss would lose all values, and it would keep a deleted secret for ever. It is the next step if pods must fit a smaller disk. |
| A dictionary of Kubernetes' words, fixed in the format | It does nothing for other users, and we could only have measured it on objects that we made up ourselves. |
| s2 alone, and zstd on the streams as before | 18% worse on text and up to 67% on pods, and the disk gains nothing. |
| Unpack for each stream, and pack again behind it | Every follower would pack, on the commit path. |
| **Leave a value plain where its neighbours pay** | Plain is a stored form anyway, so nothing behind the first node has a second path. |

## What stays plain

1. **Values that have much in common.** One in 128 is compressed with s2, alone and behind 32 KiB of earlier samples. If that saves over an eleventh of the plain bytes, the node packs none.
   By the table's s2 rows it is 4% for the text, and 15 to 31% for the others. At first a flood was to override this. But a pod then costs 1,503 bytes on a stream that has given up zstd, against 2,882 packed, and s2 is cheap.
2. **Everything while the cluster takes under 24 MiB of values a second.** Six percent of the fleet's traffic costs several times what its zstd does. Above that rate zstd would delay commits, and packed values take fewer bytes than s2's.
   At first this held only for a node with a zone. The next section says why it holds for all.
3. **Values under 1 KiB.**

A value of 64 KiB has no use for a stream's window, and is always packed. The cache packs what comes plain with s2, as it did. That leaves a later block something to find.

The price is that less was deleted than planned. Parcels, the log's s2 and the flood gauge all stay, since small and plain values need them.
The gauge now counts what zstd saves, so packed values do not trip it. They go beside the zstd stream, and are still quoted.

So a store that is filled slowly, or imported, holds its values in s2 as before. Only one that is written at a high rate gains the disk.

## Packing once saves no processor time

That was the wrong guess. zstd is done once, but undone about eight times: by the packer's check, for the value and the previous one on each node that has such a watcher, and for both by the leader's chunk.
These are profiles of the fleet on three nodes without zones, at 3,000 writes a second. A cell is a part's time as a percentage of all the time that is in none of the parts.
The machine was shared, and each row is the one run of three or two in which it was quietest.

| | packing | events | chunks | caches | parcels and log | all | MB/s between nodes | to the bucket |
|---|---|---|---|---|---|---|---|---|
| v0.4.0 | | 0.5 | 1.4 | 3.7 | 3.9 | 9.4 | 17.6 | 6.4 |
| packed with zstd | 5.6 | 5.1 | 2.4 | 1.2 | 1.4 | 15.7 | 13.8 | 4.9 |
| packed with s2 | 1.4 | 1.5 | 1.6 | 1.3 | 1.4 | 7.2 | 18.6 | 7.1 |
| **plain** | 0.5 | 0.6 | 3.7 | 3.1 | 3.2 | 11.1 | 17.7 | 4.1 |

Three runs on a quiet machine agreed: 3.8 cores with zstd, against 3.6 for v0.4.0. s2 is the cheapest, but puts more bytes in the bucket than v0.4.0 did. So a light load stays plain.
At the target, zstd halves the bytes between zones, to 4,333 a write from the 8,629 of a flooded stream's s2, and the nodes took 20.7 cores in place of 18. That was one run each, with other changes in it.

## zstd's table is cold

On a busy node a value of 7 KB took about 150 µs to pack, and not 35. The fastest level has a table of 256 KiB, which is out of the processor's cache by the next value.
The library can also turn Snappy's output into a zstd frame, and Snappy's table is small. These are the text without its noise, and pods, with 6 MB written between two values to make them cold, on a busy machine:

| | bytes | warm µs | cold µs | pods: bytes | warm | cold |
|---|---|---|---|---|---|---|
| s2 | 3,251 | 10 | 19 | 3,409 | 10 | 17 |
| zstd fastest | 2,012 | 51 | 153 | 2,867 | 64 | 130 |
| **Snappy, then zstd's coding** | 2,056 | 41 | 62 | 2,875 | 61 | 78 |
| Snappy's better search, then the same | 2,037 | 54 | 82 | 2,791 | 74 | 95 |

In profiles of three nodes taking puts of 7 KB, packing fell from 32% of their time to 22%. A tenth of it had been `proto.Marshal`, and as much a new goroutine's stack.
So the request is rewritten in its encoding, by goroutines that stay.

**Over a quarter of what is left is a check.** The packer unpacks its frame and compares. Followers used to hash the plain bytes before they acknowledged, and now nobody else sees them before a write is confirmed.

## What it came to

The builds took turns on a shared machine with a load of 100 to 250, so only the bytes can be trusted. The last column has the other changes since v0.4.0 in it too.

    go run ./bench fleet --list-after 0 --compact-every 0 --warm-up 1s --audience 0.02 --tasks 2 --zones x,y,z --no-disk-check --stock-client=false \
        --cairn-flag=--snapshot-bytes=20000000000 --rate 12000 --duration 5s

| bytes for each write | v0.4.0 | with 981's gauge | now |
|---|---|---|---|
| at 1,000 a second, between zones | 3,118, 3,149 | | 3,183 |
| at 12,000, between zones | 4,095, 4,408, 4,419 | 4,884, 4,908, 4,941 | **3,158, 3,322, 3,432** |
| at 12,000, chunks, in the runs that kept up | 2,398 | 2,443, 2,452 | **1,652** |
| the benchmark's pods at 1,000, between zones | 1,543 | | 1,598 |

**Values of 1 MB are quicker only with room for the backlog.** Sixteen callers put them on three nodes of 3 GiB, with one watcher that wants previous values. Each takes about 33 ms of processor time either way, most of it in copies if it is random.

| | v0.4.0 | now | now, with nothing packed |
|---|---|---|---|
| random, a second | 141, 159, 188 | 124, 199, 203 | |
| text, a second | 137, 183, 188, 211, 238 | 132, 169, 194, 194, 197 | 115, 124 |
| text, p99 in ms | 159 to 211 | **290 to 470** | 464, 513 |

The longer tail is there without packing too. All writes stop together, for about one or two puts to the bucket, so it seems to be the backlog's limit. That counts plain bytes, previous values too, and 384 MiB is 190 such writes.
The tail goes with a bucket that has no latency. It also goes with nodes of 12 GiB, where text ran at 264 to 284 a second with a p99 of 126 to 149 ms, against v0.4.0's 187 and 224 with 143 and 189 ms.
Why v0.4.0 has a shorter tail at 3 GiB was not found.

## Smaller decisions

| | |
|---|---|
| Flag 8 is on every entry with a large value | If it meant that something was packed, the chain of checksums would depend on the codec. |
| Every limit counts plain bytes | A megabyte of zeros is small only until a watcher wants it. |
| The hub encodes events with gaps | Unpacking before the match would unpack what nobody watches. At first the hub filled them with three helpers, and fell seconds behind at the target. Now an event's first sender does. |
| A decision unpacks 1 MiB, or one value | [250](250-compressing-a-value-once.md) says why it cannot leave all to the loader. |
| A compare-and-set that the node's state rules out goes without its value | In a collapse most requests are such. The flag also makes the leader's compare fail, so the empty value cannot be written even if that node were wrong. |
| The cache's old records are still read | It took fewer lines than deleting them, and spares an upgrade the refill. |
| The log still runs s2 over packed values | That is about 3% of a node's time. Skipping it would leave summaries and small values uncompressed, and the disk is the scarcer. |
