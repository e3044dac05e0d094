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

## Later: from six times the download to under three

[Halving the applying](46-a-rebuild-that-nobody-waits-for.md) had gained a tenth, so something else was close behind. It was
the window. 512 MB of work under way, counted as packed and unpacked bytes, is some twenty chunks; each takes a third of a
second to arrive; and nothing was asked for until the snapshot had loaded. Three changes (3facb05, e7d764b, ca14c06):

- **Each chunk becomes a `store.Run` on its own core:** the entries' effects, and each key's last change. That needs no
  state. The one goroutine only merges runs, and edits the tree whenever they weigh an eighth of it.
- **So chunks are read while the snapshot loads.**
- **Downloads run far ahead, and decoding a little:** 512 MB of packed bytes, in buffers that are used again, but twelve
  chunks and eight parts.

The benchmark above, before and after the first two and the far downloads: 8.5 s (2.8 loading, 5.7 replaying) and 3.5 s,
against 1.5 s to download. Then real nodes, on 24 cores that they shared with the load:

    go run ./bench storm --parts rebuild --warm-up 1s --history 3m --calm 3s    # 3.1 GB
    go run ./bench storm --parts rebuild --warm-up 1s --history 1m --calm 50s   # 2.6 GB, more of it the snapshot

| | downloaded, GB | serving and voting, s | the download, s | peak memory, GB | confirm p99, ms |
|---|---|---|---|---|---|
| before (8aa8927) | 3.1 | 8.5 | 1.5 | 5.4 | 5.4 |
| | 2.6 | 6.4 | 1.2 | 5.6 | 3.6 |
| runs, a window of 1 GB, all decoded at once | 3.1 | 5.3 | 1.5 | 8.4 | 42 |
| twelve chunks decoded at a time | 3.1 | 4.8, 5.7 | 1.6, 1.6 | 6.7, 7.1 | 7.4, 29 |
| | 2.6 | 5.3 | 1.2 | 8.8 | 13 |
| **and eight parts, and [a sum put right](35-loading.md)** | 3.1 | 4.9 | 1.7 | 6.7 | 5.6 |
| | 2.6 | 3.3, 3.4 | 1.3, 1.2 | 6.7 | 6.4, 5.0 |

Decoding everything at once was no faster, and hurt the neighbours. The speed costs a gigabyte at the peak, which is about
where a node settles anyway.

Twice the download is still missed. A second goes on round trips before and after, and the rest is 28 s of CPU time for
3.1 GB, mostly in getting memory from the kernel, decompressing and reading sockets. Not tried: restoring while the bucket is
still being checked, which would save half a second.
