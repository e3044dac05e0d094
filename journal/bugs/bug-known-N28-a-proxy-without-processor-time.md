# known-N28: a proxy that lacks processor time collapses in an overload

**Fixed.** The proxy was forwarding 2,700 puts a second all along, each just too late. gRPC's client sends a call's headers at once and its request in its turn, so the time between the two shows the queue at the client.
A put that has spent half of its time so, on a connection with over 1,024 calls, is now refused. The test then confirmed 2,249 a second in the overload, where it had 13. One run each. The rest of this page is from before that.

**Found by** a review of what earlier pages had left, here [760](../760-the-queue-behind-the-door.md#what-is-left).

**How it shows.** A proxy shared a core with three busy threads, and carried 528 puts of 7 KB a second for 500 callers. Offered ten times that, with deadlines of 4 s, it confirmed none from the tenth second on.
Offered twice that, it confirmed them all. The callers shared four cores with it and the node, so they may have their part in it.

**Cause.** As [670](../670-a-door-for-overload.md#what-is-left) found, the queue is in the sockets, before the door. A request's deadline has passed by the time it is read.

**Left to try.** A smaller window on each connection, and a refusal at the headers. No fix was tried.

**Test.** `TestAProxyThatLacksProcessorTimeGoesOnConfirmingInAnOverload` in `test/e2e`, with `-known`.
