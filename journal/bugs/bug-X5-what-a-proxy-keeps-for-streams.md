# What a proxy keeps for streams

**How it showed.** One connection took a proxy with `--max-inflight-bytes 64MiB` past 1.5 GB: with 1,000 watches that were not read, with 40 and one large
deletion, or, with no credentials, by sending requests and reading no answers (X5, S6). And a watcher of 16 MB/s fell ever further behind over a round trip of 100 ms (X11).

**Cause.** Nothing that a stream kept was charged to anybody: its window of 1 MiB, the message in hand, its unanswered requests. gRPC gives all streams one window, which was
too wide for the first bug and too narrow for the second.

**Fix.** The window is 8 MiB, and is kept empty. The proxy reads responses as they come, and queues those that the caller has no room for, at the expense of the caller's address. It stops reading only
if it can pay for a whole window. A node announces a large response, which is paid for before it is read. A stream that cannot pay lets go of its node, and is resumed
as after a failover. Requests are paid for too, and repeated filters are dropped. While anyone waits, callers that do not read are cut off. See `internal/server/proxy/outbox.go`.

**Turned down.** A gRPC client of our own, with a window for each stream, is over a thousand lines. Credit inside a watch stream can deadlock behind a request that the node is not reading. Keeping
only a few requests unanswered would throttle a stream that renews thousands of key leases.

**Tests.** `internal/server/proxy/outbox_test.go`. The original reproductions, with real processes, pass.

**Cost.** A new, optional message between node and proxy. A stream that is shed has its node send some bytes twice, and a `Snapshot` that is shed fails. Speed was not measured.

**What is left.** Each stream may keep about 64 KiB unpaid, which only `--max-streams` bounds. So may its watches' keys, which the nodes' limits bound. Bytes that have arrived are unpaid until the stream's
goroutine runs. Callers at one address share an account, so a large response can wait for many rounds behind thousands of streams that are never read.

**Attacked.** A test that is not kept gave proxies 1 MiB for streams, and broke their connections at random bytes. It read slowly through one proxy, through two in a row, through package `client`
and a proxy, and through the JSON gateway. Each gRPC stream had two watches, and made and cancelled others. Over nine runs, streams were shed about 8,000 times, 448 of them amid fragments. No event, key of a list or
renewal was lost, repeated or out of order, no progress notice was early, and no announcement reached a caller. Under `-race` there was no race, but the route through two proxies took minutes: with room
for one response at a time, much is sent twice. A caller that sent 8,000 renewals and read none for two seconds was refused for that limit. By reading, a stream that is shed is between nodes as far as a compaction goes, which clients.md now says.

One proxied write had timed out in a storm of broken connections with 200 KB for streams. In another such storm of 150 s, none of 9,500 through a proxy alone did, nor did any other write. The cause is not known.

**Attacked again.** A quiet observer kept what it had paid for a response that was dropped: see [Q2](bug-Q2-paid-for-and-never-sent.md). Another test that is not kept mixed watches, lists, observers, locks, renewals and JSON
under limits of 1 to 16 MiB, with calls canceled and connections broken. Nothing was lost or repeated, no lock had two holders, and every charge was given back once the calls had ended.
