# Mid-sized values stay on the disk, and the cache gets cheaper

Decision: a value of over 256 bytes stays out of the state. The cache leaves a gigabyte of slack before it marks and sweeps, compresses no value under 1 KiB,
and has a hash table of its own. No format changes. Values are still compressed separately for the cache and for the bucket. 2027-01-08.

## The problem

Seven in ten heartbeats of 100 to 600 bytes are over the limit. A profile gave the cache 8 µs a write on each node, where the floor for all of a write is 9 on three.
Little of that was the value's bytes. A marking was due when a fifth of the values were new, and a sweep left a quarter as garbage. So each write paid for five lookups
in the marking, ten visits in the sweep, and about two copies.

## Options

| | | |
|---|---|---|
| Raise `SmallValueBytesMax` to 1 KiB | It is in the encoding of every entry, chunk and snapshot, and so in the chain of checksums. A store that fits its memory today might not fit. | Not built. |
| Keep the format, and let a state hold the bytes while it has room | It would save what is left of the cache and of reading back: about 9 µs of 70, by the profile below. But a node that restarts would fetch those values from the bucket, and could no longer be their last copy. Writing them to the disk as well keeps that, and saves only 2.5 µs. | Not built. It is the next step if CPU matters more. |
| Make the cache cheaper | Below. It serves values of every size. | Chosen. |

## What each change gains

    go test ./internal/storage/values -run - -bench Heartbeats -benchtime 6000000x

replaces values of 430 bytes among 700,000. It times the goroutine that puts, marks and sweeps, with the sweep's rests, and not the one that writes. One run each, on a busy machine:

| | µs a value |
|---|---|
| before | 6.1 |
| with the slack | 1.5 |
| and the table, with its lookups overlapped, and no compression | 1.3 |

The benchmark's values are zeros, which flatters the rows that compress. On a cluster the table took putting and writing from 3.3 µs a write to 1.7, between two profiles that
were not equally disturbed. The slack costs up to 1.5 GiB of the disk where that has eight times as much free, and 100 MB of memory for the index of 3 million values.

A reader of an old value took the history's lock three times, to learn that it was not in memory. The writes take that lock too. One atomic number answers the question instead.

## What is left

From 50 s of `bench heartbeats --watchers all` at 58,000 writes a second, when three nodes took 70 µs a write. In µs a write:

| | each node | the leader besides |
|---|---|---|
| the cache: put; write; mark and sweep | 0.7; 1.05; 0.4 | |
| [the index](551-the-index-in-sorted-batches.md) | 1.7 | |
| previous values for chunks, of which `preadv2` is 0.8 | | 2.7 |
| packing chunks, of which s2 is 1.2 | | 2.2 |
| uploading | | 0.5 |
| folding | | 0.8 |
| snapshots | | 1.4 |

That is 19 µs, and the floor is about 3. None of it is in the serial step, and no goroutine would be over 40% busy at 200,000 a second.

## A large value is still compressed more than once

At 10,000 of the fleet's writes a second, of 365 µs a write, the three caches took 22 µs to put values and 9 to write them, the chunks 15, and a snapshot that was running 7.
Values that travel packed ([250](250-compressing-a-value-once.md)) would save about 15 of those, or 4%, for a new format of every entry. A cache that does not compress would save
an estimated 9, and take over twice the disk and the page cache. Neither was built.

## Snapshots do not set the fleet's p99

We thought that they might, since a step packs 128 MB at once. These are alternating runs of `bench compare --systems cairn --rows steady --duration 10s` on a 32-core machine
that ran nothing else. The first row has `--snapshot-bytes` of 1 TB. Snapshots were left as they are.

| | MB put a second | p99 to the last watcher, ms | cores |
|---|---|---|---|
| no snapshot | 7, 7, 7 | 13.0, 7.8, 10.3 | 4.2, 3.9, 4.5 |
| one is being written | 38, 37, 41 | 8.4, 9.0, 9.3 | 4.3, 4.3, 4.6 |
