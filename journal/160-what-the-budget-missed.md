A leader fits its limits to the smallest voter, and slow readers share or give up what they hold. 2027-01-05. Stands.

# What the memory budget missed

[Page 120](120-one-memory-budget.md) left some holes open. Each of these could kill a node. The figures are peak resident memory in MiB, from one run each:

    go test ./test/e2e -v -run 'SmallestVoter|StalledLists|SlowWatchersThat|TooLittleMemory'

| | `--memory-bytes` | before | after |
|---|---|---|---|
| followers of a leader of 12 GiB that is sent 300 MB | 256 | 411 | 107 |
| the same, rewriting 1 MB while the bucket is down | 256 | 639 | 89 |
| twelve stalled `RangeStream`s, with 25 MB rewritten between them | 256 | 388 | 218 |
| eight slow watchers that replay a deletion of 80 MB, with `prev_kv` | 512 | 908 | 442 |

## A follower with less memory than its leader

This is what following the advice of `CairnQuotaNear` looks like halfway: one node has been given more, and may lead.

| option | |
|---|---|
| The follower stops accepting entries at its own limit | It cannot refuse live data, and one large deletion would hold up the renewals behind it. Not built. |
| The leader goes by the smallest of all nodes | One small learner could stop a large cluster's writes. Not built. |
| The leader goes by the smallest voter | Built. Each node puts its memory in its record, which its peers read anyway. |

Every node works out the same limits, so all report the alarm alike. A learner or a read-only node can still be too small.

## Too much data for a starting node

It was killed at each start, and said nothing. It now logs an error once the live heap passes two thirds of its memory during its first restore. The snapshot's
size in the head would be known sooner, but says nothing of the chunks after it, or of small keys. The node does not exit: it may have more memory than it was
told, and keys can be deleted only once it serves. A read-only node also made its first restore before the collector had been given a limit.

## Slow readers

A `RangeStream` walked one immutable state at its client's pace, and so kept every value that was replaced meanwhile. Ending such a stream was the simple
way. Instead it gives up the state once twice `--recent-bytes` have been written, and goes on as a read of an old revision does. It can then meet a compaction.

`snapshot save` kept its state only to put the revision in each header. It now has it only while it builds the file. No test shows that.

## Replaying a huge deletion

An outbox takes a revision whole. Live watchers shared one copy of its events, but each pass over history made its own, and each fetched the chunk
before waiting its turn to decode it. Passes now share the events of a large revision, and take turns from the download on.

## All of it at once

    go test ./test/faults -v -run SmallNodes -full

This fills nodes of 512 MiB to their quota under the fault runs' load, and deletes 110 MB at once, with `prev_kv` in the answer and for the watchers. Those
stall, roam and replay across it. It failed, and heap profiles taken at the peaks said why.

| build | the highest node | what the profile showed |
|---|---|---|
| before this page | 765 | not taken |
| with the changes above | over 678 | 100 to 170 MB in the buffers of readers of history, which were sized for 12 GiB. 112 MB for the encoded answer. |
| readers' buffers follow the memory; an answer of over 16 MiB is sent in pieces that share its values | 703 | The deletion twice, as a decoded block and as events, beside a store that had filled again. |
| events share their previous values with the record, and readers share a decoded block | 572 | One profile, at 528 MiB resident, had 355 MB live on a node that was restoring. |

**So the story still failed with `-full`,** on one node of the three; the others reached 505 MiB. It passes at its small size, and no run gave a wrong answer.
We guessed that what was left was garbage. That was wrong: [page 162](162-a-small-nodes-reserve.md) has the cause and the fix.

Sharing has a price: one event that waits for a stalled client can keep a whole block alive. So the first 3 MiB of a revision's previous values are still copied,
which is enough for a few watchers of a few keys.

## What is still not covered

- Watchers that stall on *different* huge deletions keep a copy of each.
- A node that has just won a takeover, or restored, applies the large entries that it lacked inside a step. We left that. Followers give a new leader three
  seconds, and deleting 600,000 keys took [under half of one](122-large-deletions.md).
- The default of `--memory-bytes` is tested with a stand-in for the library that reads the cgroup, and not under a real limit.
