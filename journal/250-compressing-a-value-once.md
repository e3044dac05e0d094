*From a branch that never landed. Dropped, since it saved neither CPU nor bytes between nodes. Only zstd for the bucket's sections is worth taking, and that is not ported.*

# Compressing a value once

Decision: a large value is packed with s2 by the node that its client asked; the bucket's sections use zstd, and chunks hold plain values. 2027-01-05. Stands, and changes the codec of [30](30-chunk-and-snapshot-layout.md).

## The problem

A value was compressed on its way to the leader, on its way back, for three logs, for three caches, for its chunk and for each snapshot.
A profile of three nodes at steady peak, which took 5.0 cores, showed how little could be won: compressing took 4.9% of that, decompressing 1.3%,
copying 2.0% and checksums 0.6%. System calls took 30%, and the scheduler 17%. So this is a matter of bytes more than of CPU.

## Which codec for one value

    cd test/compat && go test ./codecs -run - -bench . -benchtime 1x

builds objects with Kubernetes' own types, with their managed fields, and encodes them as it does. They are made up, not taken from a cluster.
A cell is the packed bytes, and the microseconds to pack and to unpack: the least of five passes on a busy machine.

| | bytes | **s2** | s2, "better" | MinLZ | zstd, fastest |
|---|---|---|---|---|---|
| a node's lease | 322 | 326; 0.1, 0 | 319; 0.2, 0 | 324; 0.2, 0 | 293; 7, 3 |
| a pod | 7,228 | 2,925; 8, 3 | 2,806; 15, 3 | 2,849; 8, 3 | 2,376; 32, 10 |
| a node | 9,186 | 5,676; 10, 3 | 5,543; 23, 4 | 5,596; 10, 3 | 3,981; 53, 14 |
| a pod as JSON | 9,036 | 3,246; 9, 3 | 3,086; 18, 3 | 3,136; 10, 4 | 2,417; 29, 11 |
| a large one | 34,984 | 8,218; 26, 11 | 7,715; 51, 11 | 7,901; 24, 10 | 5,743; 88, 27 |
| encrypted | 4,000 | 4,005; 1, 0 | 4,005; 1, 0 | 4,002; 1, 0 | 4,010; 1, 0 |
| the fleet's text | 6,850 | 2,970; 8, 3 | 2,896; 15, 3 | 2,955; 8, 3 | 1,856; 22, 8 |

zstd is 19 to 30% smaller on Kubernetes' objects, and 38% on ours, for three to five times the time. It would add about 30 µs to a pod's way to its watcher,
which nobody would notice. But every node would pay for each event, twice with `prev_kv`, on the hub's one goroutine. And it hides what values have in
common, where s2 leaves the words readable. Many pods in one batch come to 1,924 bytes each if s2 packed them first, and 2,376 if zstd did. For leases it is 136 and 261.

## The same bytes everywhere would have been a mistake

These are the bytes and microseconds for each value in blocks of 256 KB. In a chunk each lies beside the value that it replaced.

| values, and then block | pod | node | pod as JSON | the fleet's text |
|---|---|---|---|---|
| a chunk before: plain, s2 | 1,867; 9 | 5,038; 12 | 1,958; 10 | 2,959; 9 |
| packed, s2 | 2,376; 7 | 5,134; 5 | 2,832; 9 | 3,673; 5 |
| packed with zstd, s2 | 4,578; 1 | 7,990; 1 | 4,590; 2 | 3,482; 2 |
| packed, zstd | 1,877; 23 | 3,721; 22 | 2,239; 21 | 2,741; 17 |
| **plain, zstd** | 1,318; 28 | 3,179; 50 | 1,314; 20 | 1,798; 28 |
| a snapshot before: plain, s2 | 1,665; 7 | 4,932; 8 | 1,715; 8 | 2,601; 8 |
| **packed, zstd** | 1,521; 15 | 3,707; 20 | 1,753; 14 | 1,976; 7 |
| plain, zstd | 1,152; 24 | 3,085; 38 | 1,139; 16 | 1,581; 22 |

Copying packed values into chunks, as was planned, would have made them up to 45% larger, when the aim was to halve them. So the leader unpacks each value for its
chunk. Snapshots keep them packed, since a node that refills its cache from one then compresses nothing. Batches to peers and to the local log still go through s2:
small values need it, and on packed ones it is two to five times as quick as before. That is cheap enough to do for each follower, so the cache of compressed entries went.

## What it came to

These are alternating runs on a quiet machine of 32 cores, of `go run ./bench compare --systems cairn --rows steady --duration 15s`. The first row is the
commit before "compat: measure codecs on objects as Kubernetes stores them". A snapshot is being written during all of them.

| | last watcher p50, ms | p99 | cores | loading 4 GB, s | a node's memory, GB | MB/s between nodes | chunk bytes a write |
|---|---|---|---|---|---|---|---|
| before | 2.97, 2.89, 3.07 | 11.0, 8.5, 8.6 | 5.9, 5.8, 6.1 | 24.8, 16.9, 17.8 | 2.7, 2.7, 2.8 | 18.8 | 2,494 |
| after | 2.88, 2.72, 2.60 | 8.5, 10.6, 8.1 | 6.0, 5.9, 5.7 | 14.4, 14.1, 14.4 | 2.5, 2.4, 2.3 | 18.8 | 1,975 |

**The CPU at steady peak did not move,** as far as these runs can tell. What was saved is small, and zstd takes some of it back. Loading, which is writing flat out, takes a sixth less time.

Chunks are a fifth smaller. We had hoped for two fifths, but a tenth of the fleet's values are noise. By the tables above a snapshot is a fifth smaller too, which was not measured
on a node. That makes about 2,350 bytes to the bucket for each write, or 55% of what [203](203-fewer-snapshots.md) began with. **So half is not reached,** there or
[between nodes](251-differences.md). Restoring 600,000 keys took 2.3 s of CPU, against 2.6, and read a third less (`-bench Restore -behind 1`, one run each). A storm was not run.

## What keeps the codec out of sight

A value's name has the length and the checksum of its plain bytes, and so `HashKV`, the quota and the chain of checksums do not depend on the codec. A packed value ends
with the checksum of its block XOR that one, so a node checks it without unpacking it. Plain bytes are a valid stored form too, and every limit counts plain bytes, because a
megabyte of zeros is small only until a watcher wants it.

One thing is unpacked inside a step: a value that is compared or kept by `ignore_value`, if its entry is still in memory. A decision unpacks 1 MiB, or one value, and
leaves the rest to a loader. Sending all of them to the loader would let a busy key be replaced during every load, for ever.

## What the simulation found

Half of the values in its random plans now compress. Seed 647 then starved one write for a minute. The leader's line of writes that wait for values was always
full, and it forgot whichever came last, so a repeat needed luck to get in. That was possible before too. The line is now in the order in which the senders took the writes in.
