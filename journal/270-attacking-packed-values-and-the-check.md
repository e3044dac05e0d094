*From a branch that never landed. Not ported, but for the old request for a seal: see [L5](bugs/bug-L5-an-old-request-for-a-seal.md).*

# Attacking packed values, the check of the bucket and the accounts

Decision: a snapshot's part is built only once, and an old request for a seal is ignored. 2027-01-05. Stands.

Someone who wrote none of it read the work of pages 225 to 265, and ran fresh seeds of the simulation. Each fault below has a test that failed before its mending.

## A late put could damage a snapshot

A name must always stand for the same bytes, since a put that failed may land at any time. [Page 250](250-compressing-a-value-once.md) kept that for chunks, and missed snapshots.
A part holds each value in whichever form the loader had. After an error the keeper built the part again under the same name, perhaps with a value that had been plain and was now packed.
If the first put then landed, the offsets in `meta` were wrong, and a snapshot that the head named could not be read. The simulation cannot see this, because its loader unpacks everything.

| option | why not, or why |
|---|---|
| Pack every value that comes plain | Another node's packing may differ from this one's, on another processor or build. |
| Store them all plain | Compressing them takes up to three times as long. |
| Give the snapshot up after an error | A long one might never end. |
| **Keep a part's object until it has been written** | It holds at most four parts, as the spare buffers did. |

Chunks are still built again, and so rely on a pooled zstd encoder having no memory of earlier uses. In 49,000 sections of mixed sizes and contents, a used one always gave a fresh one's bytes.

## Two writes could crash a node that had just started

Writes that were meant for a leader can reach the next process on its node. Prefetching their keys used a state that the node did not yet have. Seed 11000201 found it.

## An old request for a seal passed by the check

[Page 260](260-a-stall-in-an-outage.md) made old news of a check count for nothing, but the requests for seals that had queued beside that news were still obeyed. In seed 11008844 one
was four seconds old, and closed an epoch during an outage. A request whose head is from before the last flush is now ignored, unless the receiver could itself ask for seals.
That blocks no takeover, since a bid from that head would lose. In a cluster that flushes nothing, an old request or old news still counts. With these mendings, seeds 12,000,001 to 12,030,000 passed.

## What was left

- A decision unpacks only 1 MiB of values. A write that compares more than that, of keys which are all replaced during each of its loads, would be parked again and again. We did not provoke it.
- The test that had added up the shares of memory was replaced by one that left out two of its three cases. Those are back, and pass.
