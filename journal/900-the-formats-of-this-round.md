# The formats after v0.4.0, designed together

Decision: bucket format 12, log 5 and peer protocol 12 carry every change that is planned, so that users stop their cluster once. 2027-01-10.
The numbers are raised first, and each part below is added under them. Nothing that is written between two releases needs a migration.
[The reference](../docs/reference/formats) says which parts exist. Figures that are marked *estimate* are arithmetic, and not measurements.

## The problem

Ten times the fleet is missed because of the values' bytes. On fifteen nodes a value is compressed about 24 times and written to a disk 43 times,
every node needs 33 GB, and whole snapshots cost size times rate. Several known wrong answers were also left for want of a field. Designed one
at a time, those changes would each bring a migration, and some would undo each other: packing a value once, for instance, doubles a chunk unless
its previous values change too.

## Rules for every part

1. **Old bytes stay valid.** An entry's checksum covers its encoding, so history cannot be rewritten. Each new form is told from the old by a flag, a tag
   or a field, and the old form is a special case of the new wherever that is possible. No object is converted.
2. **The head is the gate.** A node writes nothing new to the bucket before its bid has made the head one of format 12, which earlier releases refuse.
   Node records keep the envelope's version 10, since an old leader that wakes must still learn from them that it has been replaced.
3. **A node speaks one peer protocol.** The upgrade is a short stop. To make that stop short, a new process must be able to load the state while
   old nodes serve, so it changes nothing in a data directory that it does not hold, nor in the bucket but for its record.
4. **All on a disk but the log and the backlog is a cache,** and has no migration. A file of another version is deleted.

`test/upgrade` has fixtures of v0.2.0, v0.3.0 and v0.4.0: stopped, crashed, imported, encrypted, with a backlog and with a backup.

## Numbers that are set aside

| where | number | for |
|---|---|---|
| an entry's flags | 4 | how far the log had committed when the entry was stamped |
| | 8 | its large values are in their stored form, each behind its length |
| | 16 | it holds a batch of writes, each with its own revision |
| effects | 12 to 15 | receipts that are bound to their sender and request; the author |
| | 16 to 23 | one change to a user or a role; the expiry of key leases, apart from their revocation |
| | 24 to 27 | limits and reserves |

## A value is packed once

A large value's **name stays what it is**: the revision and ordinal that wrote it, and the length and xxhash64 of its *plain* bytes. So summaries, states,
quotas, `HashKV` and the chain of checksums do not depend on a codec, and every value that is stored today already has a valid name.

Its **stored form** is either the plain bytes, or something shorter: a codec's byte, a frame, and the xxhash64 of those two XOR the name's checksum.
A reader tells them apart by the length, and checks a packed value against its name without unpacking it. The node that a client asked packs the value,
beside the commit path of every other write. Requests, entries, logs, caches, chunks and snapshots then carry those bytes, and only a node that
sends the value to a client, or compares it, unpacks it.

| option | why not |
|---|---|
| Name the packed bytes, as the outside prototype does | Quotas then count packed bytes, equal values get different hashes, and a previous value cannot be stored as a difference, since packing is not reproducible. |
| One codec, fixed by the format | [250](250-compressing-a-value-once.md) has s2 at 8 µs and zstd at 32 µs for a pod, which zstd makes a fifth smaller. The prototype's p99 was 18 ms with s2 and 25 with zstd, but only zstd fits 40 GB on a 25 GB disk. The byte leaves that choice to measurement. |
| A dictionary that the cluster trains | It would suit real objects, but it is state that every reader of every object needs. The codec's byte leaves room for it. |
| Differences between nodes | A missing base stalls commits: [251](251-differences.md). |

## A chunk keeps the order apart from the values

[1010](1010-the-order-apart-from-the-values.md) says what was built, and where it differs.

    summaries  in the log's order, each with the versions that it replaced
    values     blocks of stored values, in the order of their keys, not compressed again
    footer     as today, and the first key of each block of values

A restore reads the summaries, as it does today. A replay reads them too, about 3% of the bytes, and then only the blocks of its own range, which any number of
goroutines can unpack. An entry is put together again from its summary and its values. A field of the layout tells this form from today's.

A previous value is stored beside its successor **as a difference from it**, and is checked by its name once it has been made whole. Stored whole and packed, it would
double the chunk (4,578 bytes for a pod against 1,867, in 250). A difference takes about 400. Leaving previous values out was rejected: every watch of Kubernetes
asks for them, and a storm would then read an earlier block for each event.

Chunks lie in folders by their first index, so that the listings of a takeover do not grow with the history.

## An outage is a longer queue of the same chunks

The backlog's files become ordinary chunks of the ordinary size. A section's checksum covers its object's name, so the uploader seals each section again under the name
that it is given, which costs a hash and no compression. A follower that is behind is sent those files.

One put of the head commits any number of chunks, so only the link limits the rate. The plan was to put an index of them first. That would have passed for proof of a rollback,
so the head lists them, and they are folded afterwards: [1030](1030-only-the-link-limits-the-uploads.md).

## A snapshot is keys, and layers of values

A snapshot has today's *outline*, which is the keys without their large values, and a list of *layers*. A layer has the values that were live at its snapshot and were
written in one range of revisions. It has the parts, blocks and table of today's snapshot. **A version needs no pointer, since its revision says which layer has it.**
A snapshot of format 11 is an outline and a single layer, in the same objects.

A new snapshot takes over the layers of an earlier one, and adds a layer for the revisions since. The outline shows exactly how much of each layer is still live. Layers that are less than
half live, or small, are merged into the new one, which bounds their number and the dead bytes. A layer is deleted once no snapshot in the head lists it, by today's rule and grace.
Its writer needs only a state and the values, so any voter can write it under the leader's epoch and a serial that the leader gives out.

**Snapshots take turns between two lines, which share no layer.** Today a damaged snapshot loses nothing, because an older one and the chunks have every value.
With one line of shared layers, an old value would have one copy in the bucket. With two it still has two, in less room than today's eight.

An outline alone is cheap, at about 60 bytes a key, and can be written between snapshots. That bounds what an empty node replays before it votes.

| for each byte of new packed values, at ten times (*estimate*) | |
|---|---|
| the chunk, with summaries | 1.05 |
| previous values | 0.15 |
| layers, with a snapshot for each live size of chunks, and so two for each line | 0.85 with even keys; about 0.4 with the fleet's |
| the same with a snapshot half as often | 0.5; about 0.25 |

So 1.5 needs the longer period, and a start from the bucket alone then reads up to three times the live bytes. That trade is to be measured.

| option | why not |
|---|---|
| Values stay in their chunks for ever | One cold value pins a whole chunk, and a cold start reads a block for each value. |
| A pointer in each version | Cleaning would change the state, and so go through the log. |
| Rewrite the key ranges that have changed | The fleet's writes touch every range. |
| Outlines often, whole snapshots seldom | It is the cheap half, and stays size times rate. |

A backup copies layers under their own names, and deletes one when no finished snapshot lists it. A change of key rewrites them in place, like any object.
A damaged layer is merged into the next snapshot of its line, from the nodes' caches.

## A checkpoint of the keys on each voter's disk

It is an outline in a local file, tied to the history by its position, with the log kept from there on. It is a cache, and proves nothing in a vote.
As built, a trail of summaries stands in for most of that log: [920](920-a-checkpoint-on-each-disk.md).

## Nodes that keep only what they need

A node's record and its hello say whether it keeps a log. One that does not never acknowledges an entry, so no rule can count it as a voter, a successor or a last copy.
It gets entries as summaries, with the values of the ranges that it has asked for, and asks a voter for any other value by its name. When voters are lacking, the leader asks such a node that has
the disk to become a full one, which it does under a new incarnation. A list's first page pins its revision at the voters, by a message with a time limit.
As built, it gets whole entries and turns full in place, and every node keeps a list's view: [1050](1050-light-nodes.md), [1052](1052-a-list-keeps-its-view.md).

## The takeover

"Pause, bid, seal" needs two messages, and a head that keeps the old `lease_ns` until its epoch opens. Neither changes what is stored for long, so it can be decided by its model.

## Who wrote it, who may, and how much

- An entry of a signed-in user has **the user's name** as an effect. A hash would do for receipts, but `cairn log` must name a user who has since been deleted.
  The cause needs no field of its own: an entry that ends a key lease says whether it expired, and any other is a put or a deletion.
- A change to a user or a role is logged as that change. Whole users and roles remain, for snapshots and old entries.
- **Limits and reserves are effects,** so they outlive failovers, snapshots and restores. What a prefix uses is derived from the keys, and is not stored.
- **Settings that `cairn set` changes are in the head,** beside `keep`, since a node needs them before it has a state. They win over the flags until they are unset. As built, they are an effect: [1180](1180-settings-while-it-runs.md).
- A forwarded request has its caller and the time that it has left, for the leader's queue. A proxy names its own client.

## Times

An entry says how far the log had committed when it was stamped, and leaders' clocks are related by the store's. So `--time` can tell a write that was confirmed from one that was in flight.

## Batches

Twice today's rate of small writes may need one record for many writes. A position already has an index apart from its revision, so such an entry changes no position, name or head.
It is the least certain part, and has only its flag.
