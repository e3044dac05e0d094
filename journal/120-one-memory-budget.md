`--memory-bytes` is divided into fixed shares in one function, and the collector is given a soft limit. 2027-01-05. Stands.

# One memory budget

Every limit had been chosen for a node of 12 GB: 768 MiB of backlog, 512 MiB of recent records, up to 1,280 MiB of garbage, 2 GiB
of requests. A small store filled them just as a large one did. With 200 keys of 100 KB of noise, rewritten by 64 writers for 20 s, three
nodes reached 2,304, 1,873 and 1,905 MiB. The backlog also counted only its entries, and not the values that they replaced, so
ten deletions of 240 MB each looked like 10 MB.

All figures here are peak resident memory (`VmHWM`). None was taken under a cgroup's limit. The machine had 32 cores and a load
average of 60 to 140 from other work, so the rates are rough.

## One size for a record

`entry.Record.Size` is the entry, the keys and values that it replaced, and the structures around them. The backlog, the recent log,
history and the uploads all count it. The log keeps a second sum, of the entries' own bytes, for what is sent to peers. An update now
counts about twice, so the largest backlog and recent log were doubled to keep their reach in seconds.

## Shares, not a pool

| option | |
|---|---|
| Only a soft limit for the collector | It cannot free what a queue holds. Not built. |
| One pool that every queue draws from | It uses the memory best. But a storm of watchers could then take what the backlog needs to drain, so each user needs a reserve anyway, and the pure packages would need a shared counter. Not built. |
| Fixed shares of the limits that already existed | Built. Each of those limits already said what happens when it is reached. |

The shares are in `internal/node/budget.go`. With `--memory-bytes 512MiB`:

| load | the three nodes, MiB |
|---|---|
| the rewriting above | 380, 256, 253 |
| 1.7 million writes of 200 bytes to 100,000 keys, in 70 s | 394, 314, 312 |
| 300 writers of 1 MiB values, and 20 watchers with `prev_kv` | 462, 456, 440; most writes were refused at `--max-inflight-bytes` |
| filled to the quota with 10 KB values, one node killed, all deleted at once | 439, 346, 322 |
| the same with 434,350 empty values | 385, 298, 285 |

The second, fourth and fifth were measured with half the present share for uploads. The first, fourth and fifth are kept as tests, the first with fewer writes: `go test ./test/e2e -v -run 'SmallStore|TooMuchData'`.

A small node is slower. The rewriting ran at 134 MB/s with the old limits, at 41 MB/s with 16 MiB of uploads in flight, and at 55 MB/s with
32 MiB, which we kept. Huge pages and prefaulting are off below 4 GiB, since they take up to 256 MiB that the runtime does not know of.

## The index of revisions

It grew with `--retention` and nothing else, and keys that come and go each stay in it, names and all, for two hours. Compacting
earlier would bound it, but a node's memory would then decide what clients can read. So the index drops its oldest revisions, and
history stays whole. Watchers could already scan where the index does not reach. A read at such a revision now searches the bucket's
indexes, one at a time.

## Three copies

We gave the live data under half of the memory, reasoning that a node which falls behind holds its old state while it restores a new
one. That guess was one short. We paused a follower of a store near its quota (135 MB) for 12 s under heavy writes. It restored, was behind
again, and restored again. Now it held the state that clients saw, the one that it had restored but never shown, and the next: 555 MiB.

A follower now shows a restored state before it restores again, if the leader has called it committed. Three runs then gave the paused
node 445, 438 and 436 MiB.

## Reads of the past

A hundred clients listing old revisions of a 20 MB store, while it was rewritten, took a node of 512 MiB to 762. It took three guesses.

| change | MiB, in each run |
|---|---|
| Each reader of the bucket had up to 28 MiB of buffers. They now take turns within a share. | 505, 677, 548 |
| Each worked back from the state of its own moment, and so kept a copy of the data alive. They now share one. | 663, 576 |
| The handler also kept that state, only to put its revision in the header. | 442, 434 |

A heap profile at the peak would have been quicker than the second guess. `TestManyListsOfThePast` keeps the first of these.

## The large store

`go run ./bench compare --systems cairn --rows steady --cairn-flag=--memory-bytes=12GiB` loads 4.06 GB and plays 3,000 writes a second to
50,000 watchers. A node's peak was 6.49 GB, and the same with the build from before. The machine was too busy to compare latencies:
the p99 was 29 ms after and 87 ms before, with the logs in memory, and 428 ms after with the logs on the shared disk.

Ten range deletions of 36,000 keys of 6.7 KB of noise, on nodes of 6 GiB, took 4.8 s and were in the bucket after 7.3 s. The leader stayed,
and the peaks were 5,456, 3,752 and 3,729 MiB.

## What is not covered

[Page 160](160-what-the-budget-missed.md) has since dealt with the first two.

- A slow `RangeStream` or `snapshot save` keeps alive the values that are replaced while it runs, up to a copy of the data each.
- A follower with less memory than its leader. The leader's backlog and quota are the ones in force.
- The million remembered request ids, about 50 MB, are part of the replicated state and cannot follow a node's flag.
- One entry may still replace 256 MiB, which is over a small node's backlog. Its quota keeps that below the live data's share.
