# The backlog on the disk

Decision: while the bucket is late, every node moves its oldest committed, unflushed entries to ordinary chunks on its own disk, the *spill*, and treats them as if they were flushed. 2027-01-08.

## The problem

[The outage lease](460-the-outage-lease.md) lets a quorum confirm writes for hours, but the backlog was in memory. At the fleet's peak it grows by 27 MB a second,
counted with the replaced values, so the largest default limit lasts a minute. Six hours are 580 GB, or 150 GB compressed.

Six things relied on every unflushed entry being in memory: the uploads, a follower's catching up, a candidate's fetch, the history, a start, and a recovery.

## The options

| option | what it takes |
|---|---|
| Read the local log | It lacks the versions that entries replaced, and has no index. It pads each write to 4 KiB, and is not compressed. History would need a second set of readers. |
| The local log for durability, and chunks as a cache | Two copies on the disk, and a start must still read the whole log. |
| A second bucket, on the peers | A node would depend on another for its own history. |
| **Durable local chunks** | One new kind of file, in a format that the archive already reads and restores from. |

## What differs from 58e2cc4

That branch never landed. It had this design, and ran it for ten minutes at the peak.

| there | here | why |
|---|---|---|
| Each node decided by size and age when to spill. | The leader decides, and the others spill as far as it has. | A healthy cluster under overload writes nothing twice. The setting can change in mid-drain. |
| The drain decoded each chunk, and packed it again. | It gives the compressed sections new checksums and a new footer. | No decompression, no records in memory, and no state for a read in the protocol. A test shows that the bytes are the same. The gain alone was not measured. |
| The spill grew until a write failed. | It stops at a reserve. | The value cache must give up nothing while the bucket cannot refill it. The same figure tells how long the room lasts. |
| Each write listed the data directory. | The spill has its own folder, and a queue of garbage. | Six hours are 70,000 files. |
| `cairn recover` held the whole tail in memory. | It names the saved chunks in the new head. | They are committed, so there is nothing to choose among them. |

## What we got wrong

- **A replay from the spill waited for the bucket.** Watchers share passes over history, and one whose cursor was in the spill boarded a pass that was stuck just before the outage began.
  The fault test found it in its first run. The two kinds no longer share a pass.
- **Epoch 0 as the mark of a spilled chunk** was taken: an index lists a gap as a chunk of that epoch.
- **A snapshot during the drain** could be named only after the whole backlog, and the maintainer folds no chunks while it waits. We saw that by reading. It takes none while there is a spill.
- **The first drain hurt the writes:** for 50 s they fell to about 2,200 a second, and calls timed out. The excuse from the backlog's limit then shrank with the spill, so the drain had only a second of slack.
  It now shrinks by a quarter of what is uploaded. But the machine's load average was over 100 at the time, and we did not prove the cause.
- **Our first repair of that** let the excuse stay at twice the spill. Seed 46000063 showed a drain that never ended, because the writes were as fast as it was.
- **Each hiccup excused the whole spill,** so writes that outran a slow link never had to wait. A story of key leases found that. Until the lease lapses, only what is spilled while the bucket is late is excused.
- **A follower that stalled for 50 ms as an outage began was dropped** by the first put of the head, which then stayed in doubt. When the other follower died, writes stopped. The voters now stay as soon as uploads fail.

## Runs

Three nodes with 768 MiB each, 12,000 keys, 1,000 watchers, 3,000 writes a second. Other work kept the load average between 50 and 240 on 32 cores, so the times show little. Every audit passed, with no takeover.

```sh
go run ./bench outage --scale 0.02 --rate 3000 --duration 3m --cairn-flag=--memory-bytes=768MiB
```

| outage | backlog; on each disk | peak memory | last watcher p99, ms: before; in each fifth; draining | drained in |
|---|---|---|---|---|
| 191 s of errors, with the first rule for the drain | about 5 GB; 1.3 GB | 0.62 GB | 44; 147, 326, 46, 41, 220; 50,451 | 57 s |
| 81 s of errors, with the second | 2.3 GB; 0.57 GB | 0.49 GB | 99; 40, 28, 37, 35, 95; 65 | 20 s |
| 193 s of silence, as shipped | about 5 GB; 1.4 GB | 0.53 GB | 68; 570, 333, 423, 16,894, 179; 144 | 18 s |

**A p99 within twice the calm is not shown.** In the last run, writes stopped for 0.6 s as the outage began, probably because 48 MiB filled before the silence was noticed.
In its fourth part they fell to 1,800 a second, and some attempts timed out. The leader was accepting them all the while, and the load average was 200, so we blame the machine. Only a quiet one can tell.

## What is left

- One damaged chunk costs a node its whole spill, as one damaged batch costs it its log. A running node notices damage only when it reads that chunk.
- Each node that saves its log for a recovery uploads its whole spill, even if another has.
- A link so slow or so flaky that it keeps counting as late lets the backlog grow until the disks have no room.
- A leader claims more revisions a billion before it needs them, and needs the bucket for that. Six hours use so many at 46,000 writes a second.
