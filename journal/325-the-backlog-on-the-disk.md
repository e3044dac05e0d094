*From a branch that never landed. Succeeded by [461](461-the-backlog-on-the-disk.md).*

# The backlog on the disk

Decision: under an outage lease, every node moves its oldest committed, unflushed entries to ordinary chunks on its own disk, and treats them as if they were flushed. 2027-01-05. Stands.

## The problem

[The outage lease](320-the-outage-lease.md) lets a quorum confirm writes for hours, but the backlog was in memory. At the fleet's peak it grows by about 25 MB a second,
counted with the replaced values, so the largest default limit of 1.5 GiB lasts a minute. Ten minutes are 15 GB.

Five things relied on every unflushed entry being in memory: the uploads, a follower's catching up, a candidate's fetch, the history (watches, old reads and large values),
and a start, which loads the whole local log and keeps a state for each of its entries.

## The options

| option | what it takes |
|---|---|
| More memory | No code, and 15 GB on each node for ten minutes. |
| Read the local log | It is durable and has the entries, but not the versions that they replaced, which watches, old reads and chunks need. It has no index by revision or key. It also keeps 32 bytes in memory for each entry, and pads each write to 4 KiB. History would need a second set of readers, and a start would need to stream. |
| The local log for durability, and chunks as a cache | Two copies on the disk. A start must still read the whole log, and rebuild the chunks from it. |
| A second bucket, on the peers | A node would depend on another for its own history, and the bucket's consistency would have to be built again. |
| **Durable local chunks** | One new kind of file, in a format that the archive already reads, indexes and restores from. The local log stays small and unchanged. |

We chose the last. Each node cuts its own chunks, so nothing has to be agreed or sent. The price is that followers compress too, while they spill, and that a node's first chunk
may overlap the bucket's last. The leader packs each chunk again for the bucket. Uploading the file as it is would save that, but an object's checksums cover its name, and
the name must carry the uploader's epoch for deletions to be safe.

## Why it is safe

1. **Only published entries are spilled.** A leader has called them committed, so every later leader's log and every later head has the same entries at those indexes.
   The spill is never truncated or overwritten.
2. **What a disk holds does not shrink.** The local log is trimmed only after the chunk and its name are synced, and a chunk is deleted only once a head has flushed it.
   So an acknowledged entry is always in the log, the spill or the bucket. A start checks every byte of the spill, and treats damage as damage to the log. The disk then
   forgets its incarnations, which is what a takeover after restarts relies on.
3. **A takeover sees the same logs as before.** A node reports that it holds the flushed tip if its spill has that index. The tip and the spilled entry are both committed, so they are equal.
   A recovery is the exception, because it starts another history. A running process then starts over, and a starting one deletes a spill that ends before the recovery's epoch.
4. **A node may take spilled entries after it has sealed.** They must follow, by checksum, a log that holds the tip. They replace only entries that conflict with committed ones, and those
   can never commit. The log then ends in a committed entry, so it cannot outrank a log that has a later committed one. Nothing is acknowledged to the sealed epoch.
   The entries may be published, because a leader published them first.
5. **A rolled-back head is still noticed.** A start used the base of the local log as proof of a flushed tip. With a spill that reaches the base, it uses the spill's start.
   A node that halts uploads its spill before it saves its log, so a rebuilt head keeps those writes.

## What we got wrong first

- Exempting the whole spill from the backlog's limit would have removed all backpressure from a cluster with the flag: writes that outran a healthy bucket would have filled the disks.
  Only what is spilled while the bucket is failing is exempt. Waiting for the test by which a leader hands over took too long, and stopped writes for a second.
- Spilling by size alone kept a busy node with a small limit spilling for ever, though the bucket was healthy. The oldest unflushed entry must also be three seconds old.
  That alone stopped writes at the start of an outage if memory filled sooner, so a backlog at three quarters of its limit is spilled whatever its age.
- The drain read as many chunks back as the upload window allowed, beside a full log. Two of 3,000 seeds ran out of memory. It now holds a quarter of the backlog's limit.
- A follower asked for the next chunk only with the leader's next message, which in a quiet cluster is a heartbeat away. It now asks at once.
- A follower that restarted in an outage could fill its memory while it restored. It then took no more entries, so it published none, and so spilled none. The simulation found this deadlock.
- With real processes and a backlog near its limit, no node wrote [its local snapshot](321-a-restart-in-an-outage.md), because the state at the tip was out of reach. A node now keeps more states to start from.
- The local log keeps the entries of inline chunks. In a cluster that had just left bucket mode, that would have kept it from being trimmed for the whole outage.

## A second look

Someone who had not written the spill tried to break it, mostly in the simulation. No confirmed write was lost. Two things broke, and each now has a test.

- **Turning the outage lease off during a drain** left a node that was catching up unable to spill. It fetched the leader's spill into memory, and ran out. The setting now stays on until the leader's spill is empty.
- **A late `Fetch` could bring entries of a later epoch**, and the receiver went on following the old one. A late `Append` then made it panic. It now notes their epoch. We showed this with hand-made messages only.

These held:

- Every run of consecutive files was deleted from a stopped node's spill, about 30,000 cases over ten seeds. The disk forgot its incarnations, or the start was refused, or the log still had the entries.
  The refusal blamed a copy of the bucket, and now mentions the files too.
- A spill was damaged or deleted under a running leader, and under the only live source of a takeover. The bucket got every write once a sound copy was running.
- The only voter, with trusted disks, kept its spill through a loss of power.
- With real processes, `cairn recover` kept a survivor's spill. Two longer spills of the old history did not come back, from a node that restarted or from one that woke.

## What is left

- Ten minutes at the peak kept memory flat, and on a quiet machine its p99 was 8 to 13 ms, against 7 before the outage. Two hours at a tenth of the peak have not been run.
- `cairn recover` holds the whole tail in memory.
- One damaged chunk costs a node its whole spill, as one damaged batch costs it its log. With a single voter that is the only copy, and the start deletes the sound chunks too.
- A running node does not notice damage to its spill until it reads it. Until then it counts as a voter that has those entries.
- A follower that lacks the flushed tip, because it was already behind when the outage began, needs the bucket unless the leader's memory reaches back far enough.
- A link to the bucket so slow that one spilled chunk takes over six seconds counts as an outage, so the backlog can then grow until a disk is full.
