# Why the log keeps its second sync

Decision: every batch has a witness before it is acknowledged. [Twins](540-one-sync-for-a-small-batch.md) are taken out, and the log keeps version 4. 2027-01-08. Stands.

## The problem

Twins were to save a sync and keep all that it detects. Someone who had not written them put both logs through the same faults (`tail_test.go`):

| the fault | batch and witness | twins |
|---|---|---|
| a power loss leaves old and new sectors | a tear | a tear |
| **it leaves zeros or noise in the 8 KiB being written** | a tear | **damage: the whole log is emptied** |
| the last batch rots | noticed | noticed, or mended |
| **the disk drops the last write** | noticed | **unnoticed for 100 ms, or for good after a crash** |

Three real nodes were also killed at once, and 8 KiB of noise was put behind the last batch of each. With witnesses they came back with all of some 265 confirmed writes.
With twins they emptied their logs, and the cluster did not come back.

540 called the second row the safe side. It is, for one node of three. But one power loss reaches all nodes, and they are writing the same batch. Each then deletes its log, with every
confirmed write that the bucket lacks, which in an outage of the bucket may be hours of them. The promise is that any number of nodes may crash and return with their disks,
and the log has always assumed only that a cut write harms nothing *outside* its blocks. The fourth row reopens [L12](bugs/bug-L12-the-last-batch.md).

## Options

With one sync, a disk before the acknowledgement and after it differ only in the blocks of one write. A power loss may spoil those, and so may damage, and the reader sees the same bytes.

| option | what is lost |
|---|---|
| Take those bytes for damage, but keep the entries before them | No data. But no node can vouch, so the power loss ends in a recovery by hand. The dropped write stays unnoticed. |
| Take them for a tear, and write the witness at once, beside the acknowledgement | Under load a crash usually finds a witness on its way, so L12 is open for that batch. It saves no trip to the disk. |
| Let a takeover trust such logs unless a voter is empty | A change to the protocol, which still misses the dropped write, and does nothing for a single node. |
| **Two syncs** | Latency. |

## What it costs

By 540's figures, about 0.25 ms for a lone put, and 0.5 ms of the median at the fleet's load. It gives back 3% of the CPU, and a batch of one block writes 8 KiB and not 16.
Bypassing the page cache and compressing once are kept.
