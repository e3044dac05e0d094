# known-N19: a client that writes and never reads gets others refused

**Open.** **Found by** a review of what earlier pages had left, here [835](835-trying-to-break-the-door-and-conditional-puts.md#what-is-left).

**How it shows.** An independent test under stress saw it once on real nodes: 12,180 puts of a client with 3,000 under way were refused. One repeat of its script served 412,471 and refused none. The door alone shows it every time.

**Cause.** The door adds everyone's unsent responses to its queue, so it narrows for all. Each refusal of their owner then keeps it narrow.

**Left to try.** Judge unsent responses for each account. That changes how every overload is met, and needs the overload benchmarks, so it was not tried.

**Test.** `TestAClientThatWritesAndNeverReadsGetsNoOtherRefused` in `internal/base/quota`.
