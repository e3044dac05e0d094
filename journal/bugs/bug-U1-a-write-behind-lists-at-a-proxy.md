# U1, U2: at a proxy, other calls' responses make a write's outcome unknown

**How it shows.** Found by attacking the fix of [D2](bug-D1-responses-in-no-account.md), with clients that read all that they are sent. A proxy had 8 MiB in flight. From one address, 16 callers
listed 1 MB again and again, without a pause, while 100 put 8 KiB with `prev_kv`. Of 14,155 puts, 770 got `request timed out`, and 1,072 failed otherwise. Without that fix 24 of 10,675 failed, and none timed out.
Without the lists none failed. The default limit is up to 256 times as large, and was not tried.

**Cause.** A proxy has a response at hand before it knows its size. One of 4 KiB or more that finds neither room nor an overdraft is dropped, and lists may take all of both.
The error is true: it says that the outcome is unknown.

**Fix.** Letting the response wait is what D2 was. Instead the responses of reads leave a quarter of the limit, and half of the overdrafts, to requests and to writes.
With that load for 5 s, in one process, 14,675 of 82,715 puts were refused before, and none of 56,726 after.

**Test.** `TestAWriteIsAnsweredThoughItsNeighboursListsHaveYetToBeRead`, in internal/server/proxy.

**Cost.** A proxy, and the JSON gateway, refuse large reads sooner.

**Attacked** by reading. The gateway took a transaction that only reads, and the lists of key leases, for writes: they used up the room of writes, and were told `request timed out` in place of a refusal.
It now looks at what a response shows. `TestAJSONTransactionIsRefusedAsAListIsUnlessItWrote`, in internal/server/etcdapi, failed before.
One client's reads go to the overdrafts from half of the limit. That is meant: its share is three quarters, and its own writes need the spared quarter, as at a node.

## U2: a response that found no room was refused, where a node has it wait

In that load 19 lists of 20 were refused, and a write whose own response found no room was told `request timed out`.

**Fix.** The proxy drops the response, waits in its client's line for room of that size, and asks again. It waits with empty hands, as a node does, so the bound on memory holds and no two wait for each other.
A write borrows first, and so passes the lists. If it must ask again, it does so under the same request id. If the line stands still for 20 s, a read is refused, and a write is told that it was applied.
Only a transaction whose response shows no write at its top level was still told `request timed out` then: see [Z1](bug-Z1-timed-out-though-the-outcome-was-at-hand.md).

**Tests.** In internal/server/proxy, `TestAListWaitsItsTurnAtAProxy` and the four that follow it. All but the one on memory failed before. That test and U1's used to wait until each unread list
was answered or refused, which a list that waits is not. They now wait until the node has answered it. U1's no longer ends the lists after 15 s, so its write cannot pass by waiting.

**Cost.** A node builds such a response twice. The proxy's `cairn_proxy_call_seconds` counts both. The JSON gateway's own room for responses is as it was.
