*From a branch that never landed. Only its test that the accounts add up to the heap was ported: see [692](692-memory-follows-the-data.md).*

# One memory monitor

Decision: a node's memory is a tree of accounts under one limit, with small reserves, and the large ones are lent while idle. 2027-01-05. Stands.

[Page 120](120-one-memory-budget.md) gave every queue a fixed share, and turned down one pool. By now there were a dozen shares, kept by
semaphores, atomic counters and plain fields. They added up only in three scenarios that a test listed, and nothing showed what each held.
[Page 162](162-a-small-nodes-reserve.md) found memory that nobody counted only by a throwaway build that wrote heap profiles.

`internal/base/memory` is now the one way to count. [The guide](../docs/operate/sizing.md#memory) has the table, and a test checks it against the code.
All figures here are from a machine with a load average of 70 to 170, so they are sizes and counts, and never times.

## Who may use an idle reserve

The keys, the log and the uploads are bounded by pure packages, and their limits come to three quarters of what the accounts may hold.

| option | shared in a node of 2 GiB with Tallowmere's keys | |
|---|---|---|
| Nobody | 179 MiB | The sum is then a strict bound. But `--max-inflight-bytes` is 341 MiB there, and could not be reached while 560 MiB for keys lay idle. |
| Only caches | the same, for all but caches | This was built first, in "memory: divide one limit among a tree of accounts, and give the node a root". The arithmetic above ended it. |
| Anybody may use those three | up to 1,185 MiB | Built. The small reserves of the others stay strict, since they guarantee progress. |

The price is that the keys or the log can grow while a borrower still holds their memory. The borrowers finish or are reset within seconds, and no maximum
of theirs is much above its old share. The accounts get 31/40 of the memory, less 32 MiB, so a short overdraft takes the garbage's room and not the node's life.

## Why it cannot deadlock

An account with a reserve grants one request of any size while it is empty, and its waiters queue at it and never above it. So it empties, whatever
the others hold, and then serves the next. That one rule also serves a request that is larger than the maximum.

The archive's pipelines do not wait at all. A restore runs two, and the one that replays holds its chunks until the other has loaded the snapshot.
So the first item of each always runs, and the others run ahead only if there is room.

## What was not moved

**The watch outboxes keep their own counters.** Growing and shrinking an account takes 54 ns, and 127 ns with eight cores at it (`BenchmarkGrowAndShrink`).
That is about what the hub spends on a watcher in all. So the node charges the hub's sum ten times a second, and sets the hub's limit from the account's room.
The reserves for each client stay too. With `hasShare` always false, `TestStreamsThatNeverReadStayWithinTheLimitAndStopNobody` fails.

**The product grew,** by about 550 lines, of which the package is 360. We had expected it to shrink. Each share was only a semaphore or a field, and
its lines were in what happens when it is full, which an account does not change. What was gained is one table, a gauge for each row, and the test below.

## What the test found

`TestTheAccountsAddUpToTheLiveHeap` compares the accounts with the live heap and the stacks on three nodes of 1 GiB, under six loads.
The heap may be an eighth and 40 MiB above the sum, and the sum half and 40 MiB above the heap.

| what it showed | MiB | what changed |
|---|---|---|
| An idle leader kept the buffers of its last four chunks. | 24 | They are charged to `transfers`. |
| A chunk's old values are held twice, loaded and then packed. | 230 live, 180 counted | They count twice, and `uploads` reserves half as much again. |
| Thousands of streams that waited to download a value were each charged for it. | 435 in an account of 128 | A pipeline's first item is not charged. This would have emptied the caches for nothing. |
| The bound on what kept views hold was charged as if they held it. | 81, against next to nothing | Their last measurement is charged. |

Two of the four were mistakes in the new accounts, which is why the test also has an upper bound. We guessed 24 KiB for a connection, and measured 9 without TLS.

These are still not counted: the keys of a first restore, the list of keys of a snapshot in progress, the differences of lists of the past, and entries on their way from a peer.

## Small nodes

| | peak resident memory of three nodes of 512 MiB |
|---|---|
| 900 MiB of random values of 7 KB, read back from each node (`go test ./test/e2e -run NearlyTwice -scale 2`) | 275, 273, 371 |
| `go test ./test/faults -run SmallNodes -full` | 449, 445, 443 |

## The collector during a restore

[Page 215](215-six-million-keys.md) says that a restore collects too often because the governor sees no keys until it ends. That was true of the build
that it ran. "governor: size the garbage by the live heap alone" has since removed the cause. What was left to suspect was the cap of 400% on a small heap's garbage.
An empty node of 12 GiB replayed 3,000,000 puts to 2,000,000 keys, which allocates 3.3 GB. The two builds ran alternately, and differ only in `garbagePercentMax`.

| cap | collections | processor time, s | resident, GB |
|---|---|---|---|
| 400% | 6, 8, 6 | 5.2, 5.7, 5.3 | 1.49, 1.51, 1.42 |
| 10,000% | 5, 5, 5 | 5.1, 5.5, 5.3 | 1.72, 1.67, 1.65 |

The collections that it saves are those of a small heap, which cost little. So the cap stays. This was not repeated with 6,000,000 keys.
