# etcd as the oracle

etcd's API has no specification but its server, and clients lean on its oddities. Reading its source tells us what we
think it does. So `test/compat/differential` asks it: the same random requests go, one at a time, to a real etcd 3.7.4
and to a three-node Cairn, over bare gRPC so that no client library hides or repairs anything.

    go -C test/compat test ./differential -v      # 4 x 30,000 requests; -seed N for others

Before there was a Cairn to aim it at, it ran with etcd on both sides, so that what it calls a difference is not a race
of its own.

## Making watches comparable

Responses compare directly. Watches don't: batching and interleaving are the server's choice, etcd serves lagging
watches on a 100 ms timer, and it looks up `prev_kv` only as it sends, so a compaction can overtake it. The test keeps
each watch's events one by one, and *settles* before every compaction and cancellation: it makes a new revision, asks
for progress until both servers report that revision, and compares all that came before. The barrier is then itself a
check, since a progress notice that is ahead of an event shows as a missing event.

## What it found

We expected a list of Cairn's mistakes. It found one of Cairn's and three of etcd's.

1. **etcd crashes** on a transaction that deletes from a key on and then puts one of those keys with `ignore_value`:
   its check for overlaps misses open-ended deletions, and the put indexes an empty result (`txn/put.go:55`). The first
   run, etcd against etcd, died of it within seconds. Cairn answers `key not found`.
2. **`RangeStream` with a sort target but no order.** Cairn ignored the target. etcd sorts each message by itself and
   resumes after the last *sorted* key: 20 results for 12 keys. We first refused the request (d598711, "etcdapi: refuse
   a sort target in RangeStream rather than ignore it"), then took that back (e0cb581), because up to ten keys etcd's
   answer is right and somebody may rely on it. Cairn now answers as `Range` does, and is compared with etcd's `Range`.
3. **etcd loses an event** when a watch starts at the compaction revision and that revision changes a key twice. Cairn
   delivers both, as it promises. We could have filtered Cairn's events before comparing. Instead the test never
   compacts at such a revision, which leaves every comparison exact, and `TestEdgesAreAsDocumented` pins both servers'
   answers.

Beyond that it lets differ only what two etcds would: ids and terms in headers, the order of lease listings, a lease's
seconds left, and how streams are cut into messages.

## Does it have teeth?

Five mistakes, each put into Cairn on purpose, with seed 1:

| mistake | caught at request |
|---|---|
| `>` compares as `>=` | 66 |
| a past read takes a change *at* its revision for a later one | 539 |
| a past read thinks that every changed key existed | 615 |
| a watch from the compaction revision is refused | 1,413 |
| the event at the compaction revision has a `prev_kv` | **not in 30,000** |

Random watches too seldom started exactly there, with `prev_kv`, on the right key. Now every compaction is followed by
such a watch, and the mistake is caught at request 1,880. That same addition uncovered finding 3.

Do the four configurations really differ? The test logs what each made of the bucket. In one run:

| configuration | gets | puts | deletes | snapshots at the end | history from revision | seconds |
|---|---|---|---|---|---|---|
| defaults | 534 | 368 | 9 | 0 | 1 | 107 |
| small chunks | 7,595 | 2,103 | 9 | 0 | 1 | 256 |
| many snapshots | 787 | 1,105 | 299 | 6 | 7,425 | 122 |
| small cache | 579 | 431 | 9 | 6 | 1 | 126 |

The machine was busy with other work. "Small chunks" is slow because its past reads wait for the emulator, one by one.
