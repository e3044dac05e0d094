# Memory follows the data

Decision: garbage gets room by the load and not by the machine, old records and spare buffers go, and a quiet node gives memory back. 2027-01-08. Stands, and replaces the room for garbage of [522](522-the-collector-at-a-high-rate.md).

## The problem

A node of v0.2.0 held 1.5 GB for 0.3 GB of data. Since then its peak with the fleet had gone from 2.5 GB to 5.3.

## An eighth of the memory for garbage gains nothing

`go run ./bench heartbeats --warm-up 3s --duration 9s`, alternately, on a machine of 32 cores and 128 GB that ran nothing else. Its host withheld processors in the first two rounds.

| | thousands of writes a second | µs of CPU for each | a node's memory, GB |
|---|---|---|---|
| with that room | 102, 123, 147 | 113, 96, 95 | 5.7, 6.3, 6.4 |
| **without** | 125, 133, 154 | 98, 104, 97 | 3.1, 3.0, 3.1 |

The runs are short, so the first touch of the larger heap weighs more than it would in an hour. But page 522 put all the marking that it saves at 6 µs of 100. Huge pages stay.
The 1.25 GiB that a small heap always got is now at most what the node allocates in 30 s.

## Why memory never came back

| what kept it | now |
|---|---|
| Recent records stayed until newer ones pushed them out: 512 MiB, and the states that they keep alive. | After two minutes 64 MiB stay. History keeps them while no new head comes, since the bucket may be out. `--recent-bytes` keeps them all. |
| Go keeps room for garbage that a quiet node takes hours to make. | A quiet node with much to free collects, and releases it. |
| Prefaulting followed a shrinking heap down, and touched again what had just been released. | It works only while the heap grows. |
| The kernel makes whole huge pages again of mostly released ones. We did not measure this apart from the last. | A quiet node asks for none. |
| Spare buffers for chunks, parcels, and the index's batch. | They decay. |
| Hints and slots of deleted keys: 45 bytes each. | Each time that half of the keys are gone, the hints and the empty pages go. 5 to 21 bytes stay. |
| The disk cache kept chunks that the bucket had deleted. | Chunks and indexes go within 10 s of leaving the history. An index that a larger one replaced stays until then too. |

One node of `cairn dev`, on 128 GB, with 0.3 GB of the fleet and a minute of 200 writes a second. Anonymous resident memory in MB, one run each:

| | as the load ends | after 1 minute | 3 | 5 |
|---|---|---|---|---|
| v0.2.0 | 1,041 | 1,060 | 792 | 792 |
| before this page | 1,206 | 1,230 | 985 | 1,067, and rising |
| **now** | 993 | 683 | 330 | 351 |

So under load a small store is little smaller than it was. We think that most of the 351 is memory that was prefaulted and never used, which the runtime does not know of and cannot release. That is at most 256 MiB.
A node whose 147,000 small keys were all deleted went from 964 MB to 368 in three minutes.

The price of ageing is that a watcher which resumes from over two minutes and 64 MiB ago reads the bucket, and that a lost chunk of that age cannot be made again from memory. At the fleet's rate both were already so after about 20 s.

The deleted keys' bytes are in a gauge and not in the quota. They depend on when a process last loaded a snapshot, and all nodes must agree on whether the store is full.

## What is counted

We did not port the tree of accounts of [225](225-one-memory-monitor.md), only its test. `cairn_memory_used_bytes` reads what each part already knows, and `TestWhatIsCountedAddsUpToTheLiveHeap` compares the sum with the live heap.
It allows 56 MiB where the old one allowed 40, for the packed parcels, and waits for a good sample where the old one counted bad ones.

| what nobody had counted, in nodes of 1 GiB | MiB |
|---|---|
| The state before a large deletion, which outlasted its record until the next write | 97 |
| A leader's chunks, and the previous values for them | up to 133 |
| The blocks that replays had decoded | 47 |
| The index's batch | 10 |

A view of the past is counted as if each write since had copied a path of the tree. During a long list that overstates `recent` by up to 1 GiB.

## Six million keys

One node with `--memory-bytes 16GiB`, on three shared cores: [performance.md](1221-figures-since-v0.4.0.md#memory) has the command. The values were cut to 850 bytes for want of disk. A value of over 256 bytes takes the same memory whatever its size.

| keys | index | recent records | clients and watchers | request ids, buffers | counted | live heap and stacks | peak resident |
|---|---|---|---|---|---|---|---|
| 1,715 MB | 464 to 537 | 536 | 415 | 106 | 3,240 | 3,410 | 7,700 |

It had no peers, and a sixth of the goal's rate. The full rate adds at most the backlog's 1.5 GiB and the buffers for uploads.
