*Partly replaced by [660](660-a-snapshot-is-whole-before-it-is-sent.md). The figures beside etcd below are wrong: on a machine that ran nothing else, `snapshot` had 0.26 to 0.48 of etcd's speed, and was never level.*

# 532. A snapshot is sent as it is made, and the other slow calls

## The problem

`bench calls` had `snapshot` at 0.2 of etcd's speed. etcd sends a file that it has. Cairn built one with bbolt's `Put` in a
scratch file, with a `proto.Marshal` for each key, and then read, hashed and sent it ([81](81-etcd-snapshots.md)).

## The design

A bbolt file begins with headers that name its root and its last page, so it cannot be streamed from bbolt. But a state knows the
size of every value without loading it. `etcdsnap` lays the tree out from the sizes, and then makes the pages in order, while
another goroutine hashes. A node takes more pages rather than leave over an eighth of them empty, so values of 4 KB make a
smaller file too: 57 MiB against 71. bbolt's `Tx.Check` judges the files, before and after deletions that rebalance them.

There is no scratch file, so the watch for a disk that hangs went too, with its unit test. The test on a frozen file system stays.

**What it costs.** The old way had read every value before it sent a byte, and so could always begin again after a compaction.
The new one fetches and pins every value in the node's cache first. If the cache has no room for one, and the bucket drops it
during the call, the call fails and must be made again. A slow client holds the versions that it has yet to be sent: at most
one copy of the keys, without large values, since a node saves one snapshot at a time.

## Figures

One node on three cores of a very busy machine, old and new in turn, three times. Trust the CPU more than the times.

| | node's CPU a call | time |
|---|---|---|
| 50,000 values of 200 B and 10,000 of 4 KB: bbolt | 650 to 700 ms | 590 to 1,060 ms |
| pages made in order | 175 to 212 ms | 200 to 360 ms |
| a million values of 300 B: bbolt | 5.8 to 6.8 s | 4.8 to 5.2 s |
| pages made in order | 3.2 to 4.9 s | 3.1 to 3.9 s |
| and the pass that pins also finds what to fetch | 1.9 to 3.1 s | 1.9 to 2.2 s |

An empty store takes 3 to 6 ms either way. Beside etcd, in one busy run each and before the last row's change, `snapshot` was at 1.00
directly and 1.13 over JSON.

The floor is the hash, about 0.35 s for the million. What is left there is misses of the processor's cache: 37% pins the values, in the order
of their keys, and 21% walks and sorts the keys. Both come before the first byte. etcd was not timed at that size, and is probably quicker.

A wrong guess: that a second pass over the values' index would be cheap. It was 41% of the call.

## The other calls

| call | finding |
|---|---|
| large requests over JSON | The gateway's `Unmarshal` scanned a message that had just been cut out of the body. Without that, a put of 1 MB takes 16 to 20 ms of user CPU against 30 to 34, and a transaction of 128 puts 2.5 to 2.8 against 3.1 to 3.4. |
| `member-list` through a proxy, 0.3 | etcd's proxy asks no node: it lists itself alone. Cairn's lists the members. Left. |
| `lease-ttl`, 0.53 | etcd's leader answers from its memory. Cairn's treats it as a linearizable read, so that a deposed one cannot answer. Left. |
| `put-1MB`, 0.88 | Copies are 7% of a lone node's CPU, and system calls 80%. Left. |
| `status`, `get-1MB`, `lock-unlock` | 1.18, 1.19 and 1.01 in one busy run. Left. |
