# Walking millions of keys

Decision: a marking, a pin and the packing of keys overlap their waits for memory, and a pin keeps hashes. 2027-01-10.

## The problem

On nine machines at 30,000 writes a second the leader spent 11% of its CPU marking values, and 7% on checkpoints. Each walks all 6,000,000 keys, which lie in memory in no order, and waited for each in turn.

## What each change gains by itself

The machine was shared and busy, so the builds took turns. Each row includes those above it. None of this has been measured in a cluster, nor its effect on a p99.

`go test ./internal/storage/history -run - -bench Marking/3000000`, in ns a key, in two runs:

| | a marking | a pin | a marking during a snapshot |
|---|---|---|---|
| before | 731, 777 | 874, 831 | 1,177, 1,397 |
| 32 values are looked up together, each by one search | 539, 540 | 620, 563 | 894, 802 |
| a pin keeps each value's hash, and not its id | 508, 434 | 549, 599 | 646, 804 |
| not kept: the next cache line of the table is fetched too | 457, 504 | 495, 531 | 495, 775 |

The second change is within the noise, but a pin takes 8 bytes a key and not 24. In one run, a marking of 10,000 keys went from 504 ns a key to 348, and one of 600,000 from 706 to 430.

`go test ./internal/storage/checkpoint -run - -bench Base -keys 2000000`, in ns a key, in three runs. Snapshots and outlines use the same two functions.

| | a checkpoint's base | allocated, MB |
|---|---|---|
| before | 1,310, 1,363, 1,131 | 181 |
| 32 keys are fetched together before they are packed | 1,007, 952, 820 | 181 |
| listing the keys reads none of them, and yields | 904, 757, 596 | 181 |
| each file is packed in the memory of the last | 437, 474, 518 | 21 |

The last row is our own version of a change that landed separately.

## What is left

- Of a marking, about a quarter each is SHA-256, the table's cache misses and the keys' own. The hash is part of the cache's format.
- A marking during a snapshot keeps most values twice.
- A profile of the fleet with short values, at 3,000 writes a second with a compaction every 15 s, had no function of a compaction among the storage's costly ones. It caught no snapshot.
- Reading a checkpoint back decodes every key. That was 0.8% of the busiest node's CPU there, and its rate is fixed.

## What it costs

A marking no longer reads a pinned value whose file has lost another. It never fetched such a value again, and the snapshot's own read finds the loss.
