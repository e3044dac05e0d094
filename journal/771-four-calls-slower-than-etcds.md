# 771. Four calls that were slower than etcd's

Decision: a lock drops one read, and a small snapshot is sent while its revision is claimed. A new watch and the proxy's member list keep their trips to the leader. 2027-01-08. The goal that no call is slower is still missed.

All figures are from `bench calls`, with one caller, on four cores of a machine whose load was 50 to 85. Old and new took turns, with three rounds in each run. They are noisy, and the whole table was not run again.

| call | times etcd's speed, before | after |
|---|---|---|
| a lock and its unlock | 1.05, 1.13, 0.80 | 1.49, 0.86, 1.42 |
| a snapshot of 60 MB | 0.87, 0.50, 0.62, at 546, 644 and 432 ms | 1.30, 1.38, 0.62, at 396, 308 and 444 ms |

## A lock

It read linearizably before its write and again after. The write's verdict comes only once this node has applied it, so the node's state is then linearizable already.
[662](662-a-page-of-a-list.md) kept the second read because a slow write's answer may be outdated: its key lease may have ended. So it is dropped only if the read and the write took under 20 ms together.
A call with a request id keeps it, since another copy may have made its write long ago. The gain is one trip to the leader, about a tenth of the pair, and is within the noise above.

## A snapshot

It was made, then waited for the claim of its revision, and then was sent. The revision is only in the file's last pages, and by then every value is loaded, so [nothing can be lost](660-a-snapshot-is-whole-before-it-is-sent.md) any more.
A file that is held in memory is now sent during that wait. The floor is the claim's two requests to the bucket, about 0.35 s. On a quiet machine etcd sends 60 MB sooner, so we expect this row to stay slower.

Claiming revisions ahead would hide that from a benchmark, but not from the first snapshot on a node. And a later file could get a lower revision than another node's earlier one. Not built.

## Opening a watch

| six runs | times etcd's speed |
|---|---|
| from now | 0.50 to 0.62 |
| from a named revision, by a throwaway row of the benchmark | 1.02 to 1.65 |

So the whole gap is the trip to the leader by which [a watch from now](44-where-watches-differ.md) begins after every confirmed write. etcd makes no such trip and no such promise. A client that lists and then watches names its revision. Left.

## The member list through the proxy

In nine rounds Cairn's took 0.84 ms, and etcd's 0.16. A get through the same two proxies took 0.53 and 2.44. Directly, Cairn's list has 1.4 to 3.1 times etcd's speed.
etcd's proxy asks no node and lists only itself. Serving it without goroutines could bring ours to a get's time, and only an answer from a cache could match etcd's. The caller asks for a linearizable list. Left.
