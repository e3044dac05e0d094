# known-N19: a client that wrote and never read got others refused

**Found by** a review of what earlier pages had left, here [835](../835-trying-to-break-the-door-and-conditional-puts.md#what-is-left).

**How it showed.** An independent test under stress saw it once on real nodes: 12,180 puts of a client with 3,000 under way were refused. It repeats if the other client gives its streams no window at all.

**Cause.** The door added everyone's unsent responses to its one queue, so it narrowed for all. Each refusal of their owner then kept it narrow.

**Fix.** The common queue has only the writes under way. An account with unsent responses is also judged by a queue of its own, which is those writes and its responses, under the same rules.
A refusal keeps narrow only the queue that caused it. The count of everyone's unsent responses is gone.

A real single node served 3,000 writers for 15 s, beside 2,000 puts a second from another address that were never read. Each row is one run of each build, on two shared cores.

| | refused of the writers, before | after | refused of the 30,000 unread, before | after |
|---|---|---|---|---|
| values of 10 bytes | 5,419 | 0 | 15,276 | 15,267 |
| 2,000 bytes | 11,321 | 0 | 16,965 | 17,199 |
| 10 bytes, through a proxy | 0 | 0 | 13,573 | 12,855 |

**Weighed.** One second queue for all who have unsent responses would still refuse an honest client with large ones. To judge an account's responses without the writes under way would double what a single client may pile up,
and undo some of [760](../760-the-queue-behind-the-door.md).

**Cost.** Several accounts may each have up to 5,000 unsent responses before any is refused, where they shared that number. The overload benchmarks were not run again.

**At a proxy** an account is an address, so callers that shared one were still judged together, whatever their tokens. A put is now judged by its address's unsent responses only if its own connection has some.
A caller that opens a connection for each put escapes that, and meets the limits on connections and streams. A node still judges a user, or without users an address, as one.

**Test.** `TestAClientThatWritesAndNeverReadsGetsNoOtherRefused` in `internal/base/quota` was marked. It keeps its numbers, and has a second case, in which an overload has just passed.
`TestACallerThatWritesAndNeverReadsGetsNoOtherAtItsAddressRefused` in internal/server/proxy failed before the second change.

**A cost at the proxy.** In an independent test on a machine of 128 GB, unread puts over many connections took it to 1.8 GB in 25 s, against 340 MB before. `--max-streams` bounds that, as it does for unread ranges: 40,000 held it at 376 MB.
