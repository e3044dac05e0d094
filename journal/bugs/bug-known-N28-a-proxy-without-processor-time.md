# known-N28: a proxy that lacks processor time collapses in an overload

**Open.** **Found by** a review of what earlier pages had left, here [760](../760-the-queue-behind-the-door.md#what-is-left).

**How it shows.** A proxy shared a core with three busy threads, and carried 528 puts of 7 KB a second for 500 callers. Offered ten times that, with deadlines of 4 s, it confirmed none from the tenth second on.
Offered twice that, it confirmed them all. The callers shared four cores with it and the node, so they may have their part in it.

**Cause.** As [670](../670-a-door-for-overload.md#what-is-left) found, the queue is in the sockets, before the door. A request's deadline has passed by the time it is read.

**Left to try.** A smaller window on each connection, and a refusal at the headers. No fix was tried.

**Test.** `TestAProxyThatLacksProcessorTimeGoesOnConfirmingInAnOverload` in `test/e2e`, with `-known`.
