# known-N34: in an overload, calls time out where they should be refused

**Fixed** by [one fair queue](../1060-one-fair-queue.md): a write waits where it can still be dropped, and is refused just before its deadline. The rest of this page is from before that.

**Found by** a review of what earlier pages had left, here [760](../760-the-queue-behind-the-door.md#what-is-left).

**How it shows.** A door before a cluster of 1,000 writes a second is offered 2,000. It lets in writes that must wait over 4 s. Package `client`, which refuses nothing itself, was not run again.

**Cause.** Up to 5,000 waiting writes count as a heavy client's turn, however long those take.

**An attempt: a queue is also too long once it is 2 s of work.** Both loads were played at the door alone, before 1,000 writes a second.

| | as it is | the attempt |
|---|---|---|
| 2,000 a second for a minute: the first refusal | 5.8 s | 2.5 s |
| the longest queue | 5,800 | 2,500 |
| let in behind over 4 s of work | 3,600 | 0 |
| a client that takes 4 s to get to 4,096 under way, and repeats what is refused: refusals in 20 s | 0 | 141,164 |

The marked test passed, and so did the door's others. But etcd refuses nothing below 5,000, and a heavy client is promised its turn. It was not kept.

**The two runs.** Both loads can bring the very same writes until 4,096 wait. The door learns which it has only when one stops growing, and the queue is 4 s long by then.

**Left to try.** Refuse a write whose own deadline is nearer than the queue is long. That needs the pace to come, and the last second's would refuse, after any short stall, writes that would have been served in time.

**Test.** `TestAnOverloadOfASlowClusterIsRefusedBeforeItsCallersGiveUp` in `internal/base/quota`.
