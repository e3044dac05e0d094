# Request ids at a high rate

Decision: ids are remembered for at least 30 s while an eighth of the keys' quota covers them, in 32 bytes each. 2027-01-08. Stands.

## The problem

A million ids are five seconds' worth at 200,000 writes a second. A node repeats a write for 20 s, and package `client` names a revision that is up to 10 s old.
Nothing could be applied twice, since an id from below the floor is refused. But an honest repeat was told "too old to know", and so was the *first* copy of a client that had been quiet for five seconds.

Such an id was also dear to look up: it is sought in every segment since its revision, and a segment had 8,192 receipts.

## The options

| | at 200,000 a second | |
|---|---|---|
| Raise the limit | 384 MB on every node, whatever its size | A small node cannot afford it. |
| **Let the leader's floor follow time and the quota, and pack the receipts** | 192 to 213 MB, or half as much again with users | Chosen. The floor is an entry, so no format changes, and the quota is already that of the smallest node. |
| A node tells the leader below which serial number all its own writes are finished | next to nothing for clients that send no ids | Not built. It needs a new effect, a new format of the meta and a model, and does nothing for the ids of package `client` and the proxy, which are random. |
| Keep 64 bits of each nonce | 144 MB | Two of six million would collide about twice a year, and one write would get another's answer. |

A receipt has its nonce and one word, with the revision and the clock as offsets from its segment's. Owners and digests are in an array that only a segment with users has.
A segment has up to 131,072 receipts, and a slot of its index has 14 bits of the hash, so a miss reads no receipt.

    go test ./internal/kv/store -run - -bench StaleID

| | before | after |
|---|---|---|
| bytes for each id, without users; with | 64; 64 | 32; 48 |
| looking for an id that is a million writes old, µs | 17.8, 16.1, 16.6 | 0.76, 0.89, 1.27 |

## What it costs

A snapshot has every receipt, at 20 bytes each before compression: 120 MB at that rate, where it was 20. A node's own ids should compress well, and random ones do not.
Building and loading the meta take longer in proportion: a million load in about a tenth of a second (an estimate). That is the reason to build the third option, if there comes to be one.
