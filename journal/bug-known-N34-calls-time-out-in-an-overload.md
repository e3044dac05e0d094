# known-N34: in an overload, calls time out where they should be refused

**Open.** **Found by** a review of what earlier pages had left, here [760](760-the-queue-behind-the-door.md#what-is-left).

**How it shows.** A door before a cluster of 1,000 writes a second is offered 2,000. It lets in writes that must wait over 4 s. Package `client`, which refuses nothing itself, was not run again.

**Cause.** Up to 5,000 waiting writes count as a heavy client's turn, however long those take.

**Left to try.** Refuse a write whose deadline is nearer than the queue is long. No fix was tried.

**Test.** `TestAnOverloadOfASlowClusterIsRefusedBeforeItsCallersGiveUp` in `internal/base/quota`.
