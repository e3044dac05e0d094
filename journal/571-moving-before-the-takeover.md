# Watches move before the takeover ends

Decision: a node that most members report has 20 ms to answer, and a survivor without a leader counts as one that answers. 2027-01-08. Stands.

## The problem

With a silent leader, writes stopped for 0.47 s and yet the p99 to the last watcher behind a proxy was 0.82 s. We logged the proxy's steps, in ms after the unplugging, in six
deaths on a quiet machine. The victim had 17,000 or 25,000 watches on 1,000 or 1,500 streams.

| | before | after |
|---|---|---|
| the survivors report it silent | 253 to 256 | 255 to 257 |
| the proxy leaves it | 344 to 454 | 275 to 277 |
| the calls in flight are sent again, 99% | 372 to 482 | 285 to 319 |
| the watches are in place, 99% | 464 to 808 | 347 to 397 |
| the first write is confirmed | 433 to 620 | 524 to 635 |
| the writes that waited are confirmed, 99% | 538 to 722 | 572 to 674 |
| p99 to the last watcher, less the first confirmation | 45 to 221 | -10 to 59 |
| p99 to the last watcher | 551 to 704 | 542 to 646 |

"After" also has [the proxy's own client](570-the-proxys-own-client.md). On a busy machine, with 36,000 watches, the old build had them in place only at 1,226.

The p99 is of ten seconds' writes, so it is about the time at which the writes that waited reach their watchers, less 100 ms.

## Causes

1. The proxy waited 100 ms after the report, on the reasoning that a takeover lasts that long anyway. But the move takes 100 ms more. A watch that is created while the
   new leader delivers 1,500 writes at once must also catch up, and both then take several times as long.
2. Within a minute of another loss, a node was left only for a *ready* one that answers. While the leader is the one in question, no other is ready. So from the second death on, the watches did not
   move until the takeover was over. That rule is against leaving one overloaded node for another, and an answer within 250 ms shows as much without a leader.

## Options

| | |
|---|---|
| Leave at the first report | A node that is itself cut off reports everyone, and would move all clients to itself. |
| Leave if the socket has been silent for 100 ms before the report | An idle client's always has. |
| **20 ms once more than half of the members report it** | Such a node is being replaced anyway. The wait still doubles after mistakes. |
| Move to the node with the fewest calls | Not built. The victim would have 1,500 streams and not 2,000, but one survivor would take them all. |
| Keep each watch open at a second node | Not built. It doubles what watches cost the nodes, to save time that is already hidden. |

## Where it stands

With the leader timeout at 200 ms and the quicker takeover, nine deaths each on a quiet machine. No call failed.

    go run ./bench dead --clients proxy --tasks 4 --rounds 3 --faults leader-unplugged
    go run ./bench dead --clients proxy --tasks 4 --rounds 3 --faults zone-unplugged --nodes 5 --replicas 5 --zones x,x,y,y,z

| ms: median (worst) | p99 to the last watcher | first confirmation | watches in place, 99% |
|---|---|---|---|
| the leader | 383 (475) | 388 (462) | 350 (473) |
| its zone, two nodes of five | 397 (756) | 432 (633) | 297 (366) |

The goal of 500 is met for the leader, and in the median for a zone. The third loss of a zone missed it in every run, with 756, 574 and 741. There the first confirmation came 220 to 320 ms
after the survivors had named the new leader, and not the usual 100, though the watches and the writes were waiting. That is at the nodes, and was not traced.

A victim with 38,000 watches now has them in place only about when writes resume. The proxy spent 0.8 cores on such a move, on a busy machine, so the rest is likely the nodes'.
These runs have a tenth of the fleet's keys.

## A flake that was traced on the way

`TestAQuietWatchOutlivesAChangeOfRightsThoughItsLastEventIsCompacted` failed in 10 of 4,200 runs. In each that we traced, the stream ended for want of a sign-in before the checkpoint that
follows a compaction had come, so the proxy had nothing to hand over. A node sent its own last notices only on streams without checkpoints. It now
sends them on any that ends for its rights, and none of 4,200 runs failed.
