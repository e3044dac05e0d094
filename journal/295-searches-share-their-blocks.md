*From a branch that never landed. Not ported.*

# Hundreds of searches, each with its own block

Decision: all searches for values share the memory in which they decompress blocks. 2027-01-05. Stands, and adds to [225](225-one-memory-monitor.md).

## The problem

In an independent check a node of 512 MiB held 558, just after a pause from which it had caught up by way of the bucket.
Such a node lacks its newest values for a few seconds, and every read that needs one searches the bucket by itself.

We repeated that part of the story, with a throwaway build that wrote a heap profile whenever the live heap reached a new height. At the two highest, 132 and 177 MB
were blocks that searches had decompressed, or were about to. Each search had up to eight buffers of its own, and kept them while it waited for its next download. No account counted them.

## Options

| option | why not, or why |
|---|---|
| Charge the buffers to `transfers` | The first item of a search must always run, so the number of searches would still set the sum. |
| Eight buffers for the whole node, each held until its values are delivered | Filling the cache waits for the disk. A hung disk would then stop the reads from the bucket that stand in for it. |
| A pool alone | Searches would take a buffer and then queue for zstd's sixteen decoders. |
| **A pool, and eight turns to decompress** | A search holds no buffer while it waits for a download or a turn, and no turn while it delivers. |

Only the last was built. A follower was paused four times in each run. The two builds ran side by side, on six cores each of a busy machine.

| the largest of three nodes, MiB | before | after |
|---|---|---|
| resident | 626, 499, 453 | 439, 442, 443 |
| live heap | 428, 358, 269 | 223, 236, 211 |

## What we got wrong, and what is left

We first suspected huge pages, which had just come back, but a node so small does not ask for them. In the one trace that we read, the collector had also reached its limit on processor time.

The buffers are still in no account. A search that waits for the disk holds one, and up to eight. We did not measure whether the shared turns slow the filling of a large node's cache.
