# The promise check, after the write path was rebuilt

By someone who wrote none of the code. 2027-01-08, on one machine of 32 cores that other work kept busy, so times here are rough.

## What the documents promise, against 2abf5f7

| promise | change |
|---|---|
| 23 | **Weakened, and mended.** A larger reserve made a restore jump, which compacts its history, after 5.5 billion writes where the guarantees say 9. Its block is now that much larger. `TestARestoreKeepsItsHistoryForNineBillionWrites` failed before. |
| 38 | **A new limit,** which the list now has: a snapshot fails openly if the cache has no room for a value and the bucket drops it meanwhile ([532](532-a-snapshot-sent-as-it-is-made.md)). |
| 91 | Narrowed to nodes with a `--bucket`. 105 covers the others. |
| 35 | The first write without a quorum may wait for a dozen requests. That was a known issue, of a minute or more. |
| 80 | It had become untrue of a node that confirms from its disk. Reworded. |
| 9, 43 | Stronger. |
| 105 to 107 | New, and the checker had no fault for them. [test/promises/lone](../test/promises/lone) now has. |
| 43's new part, 108, 109, `gs://`, `azblob://` | New, and left to the project's other tests. The checker has no rule or fault for them. |

## Runs

Each run was made once, with up to eleven side by side. **One failed:** `short`'s last, on 806949fa.

| commit | seeds | runs |
|---|---|---|
| 9cc6ea90 with the mended block | 9201 to 9212 | The nine of `short`, `more` and `disasters`; twelve failures of leaders and proxies with TLS and users; package `client`; three nodes on `file://`. |
| 36c54c6c | 9213 to 9218 | The highest rate; ten cuts and faults of the bucket; nine shrinks and lost heads; `full`'s backlog; the first of `zones`; `upgrade`'s crash. |
| 806949fa | 9301 to 9311 | The nine of `short`, `more` and `disasters`, the twelve failures, and package `client`. |

They have 1.9 million confirmed writes. Not run: the rest of `full`, `zones` and `upgrade`, `fast`, power cuts.

**The failure** is `lost-head` in *head-put-back-at-once*, with seed 9304, and is the known [R1](bugs/bug-R1-a-head-that-is-put-back.md): the leader that was cut off put the head once, on the older one,
and halted 32 ms after that landed. No other rule broke. It had read one other node's record 46 ms before the put, and was still waiting for the second. **It is not mended.**
To see whether it has become more likely, that fault alone was run with seeds 9401 to 9408 and 9411 to 9418. Nothing else broke in those either.

| build | runs that broke `lost-head` |
|---|---|
| 806949fa | 8 of 16 |
| 2abf5f7 | 5 of 16 |
| 806949fa with `--leader-timeout 250ms` | 2 of 8 |

The first eight seeds gave 5 against 1, and the next 3 against 4. So few runs neither show nor rule out that the quicker takeover has widened it. Expect `short` to fail so in a third to a half of its runs.

**The checker's highest rate** was 8,200 writes a second among about 23,000 calls, and 10,200 through the killed leader, with
`--rate 200000 --clients 1024 --large 0 --watchers 2`. Porcupine gave up on its registers there. The other rules held.

**100,000 a second** is checked by `bench heartbeats --rate 100000 --kill --duration 10s` alone, which audits every key and watcher.
On 36c54c6c it found no wrong answer, and 99,300 held before the kill. After it only 55,000 to 76,000 did, and the slowest write took 11 s.
That run was starved: 50 to 98 threads were runnable.
On 806949fa and an idle machine it found none either, and 99,400 held. Across the kill the p99 was 322 ms, the slowest write took 1.02 s, and the longest gap was 306 ms.

## The single node

- With no flags: 40 kills under load and 10 while it started, a pause of 20 s, the documented move to the emulator and three nodes, and then the loss of its directory.
  The record of 135,000 writes passed, as did two with 30 kills (the last on 806949fa), and one with `--confirm-from-disk` and a second node that came and went. It was ready 0.2 to 0.6 s after most kills.
- 60 kills during the very first start left no directory that could not start.
- A second `cairn serve` on the directory is refused.
- About 45 cases of damage, after a crash, after a clean stop or while it ran, each with a ledger of confirmed writes: logs that were deleted, cut or overwritten; a bucket, head or chunks that were deleted;
  an older head, bucket or log; a full disk. **In each the node had every write, or refused to serve.** Writes were lost only through `cairn recover`, when a log or part of the bucket was gone or old, and no revision was used twice.
- Open: if `lock` is deleted under a running node, which the manual forbids, a second process takes the first for dead and bids at once. The first noticed at its next write, and nothing was lost. Whether an idle one answers a stale read first was not tried. Since mended: the directory itself is locked too.
- Open: when the whole bucket was put back, the refusal suggests an empty data directory, without saying that `bucket/` must be spared. The manual's steps lost nothing.

A wrong guess: that the newest segment holds the log's end. It is a spare, so the first overwrites damaged nothing, and were made again.

## Tests that others had changed

- The cheapest checksum ([611](611-two-proofs-that-proved-nothing.md)) was **less strict**: with puts of 1 MiB alone, nothing showed that small ones settle on a form. It now has both sizes.
- `TestNoCallAfterTheLastThatGoAwayNamesIsEverRun` keeps every assertion, and adds the notice. The compressed call's old input is still there, with the status that gRPC specifies.
- The test of a snapshot's watch on its disk went with the scratch file that it watched.
