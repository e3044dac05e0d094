# How fast a node is rebuilt

The aim was 30 s, and twice the time that downloading the same bytes takes. The worst moment is just before a
snapshot, when the chunks since the last weigh as much as it: 4.09 GB of keys, and about a million entries.

    GOGC=25 go test ./bench/archive -run - -bench Restore -benchtime 1x

It uses the default emulator, in the same process. One run each, on a busy machine (load 15 to 22 on 32 cores for the
first, 32 to 54 for the second).

| | downloading 4.07 GB | loading the snapshot | replaying the chunks | of which applying, CPU |
|---|---|---|---|---|
| entry by entry | 1.5 s | 2.6 s | 8.0 s | 7.5 s |
| **a chunk at a time** (`State.ApplyAll`) | 1.6 s | 2.5 s | 6.7 s | 5.5 s |

So 30 s is met with room to spare. Twice the download is not: the worst moment takes about six times as long.

The guess was that decompression or the bucket would be the limit. Both run in parallel, and neither is. The one
goroutine that applies entries is, and 70% of its time goes on comparing keys, it seems in cache misses, as each key
lives beside its value somewhere in 4 GB. Applying a chunk as one sorted edit skips the lookup of previous values and
shares the upper levels of the tree. It was expected to halve the time, and took off a quarter.

Not tried: applying changes to each snapshot part on its own core, before the tree is built; keeping a prefix of each
key in the tree's nodes; or taking snapshots twice as often, which halves the worst case for $8 a month.

Each key gets an allocation of its own, so nothing pins a block: the restored 4.09 GB takes 4.42 GB of heap, and the
peak while loading the snapshot was 4.6 GB. The peak while replaying read 7.2 GB, but the benchmark itself still held
the snapshot's state, and so every replaced value. It no longer does, and has not been run since.
