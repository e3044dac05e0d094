# The proxy's own client

Decision: the proxy calls the nodes with a client of ours. Its reader passes events on undecoded, and a small call gets no goroutine while all goes well. 2027-01-08. Stands,
and replaces what [142](142-watches-pass-through-the-proxy.md) says of decoding.

## The problem

At Tallowmere's load one proxy took nearly as much CPU as the three nodes. A profile of 2.9 cores, on a busy machine, had 17% in gRPC's receiving and
decoding, 17% in the collector, 13% in the scheduler, 16% in reading the callers' probes and window updates, and only 16% in the writes to the callers.
Those writes are the floor: 30,000 a second at 16 µs, or half a core. The callers' replies and the wake-ups that each packet brings come to about as much again.

## Options

| | what it leaves | |
|---|---|---|
| gRPC's client, with a codec that passes bytes | A hand-off for each message, and a write for each. | not built |
| [240](240-the-proxys-own-client.md)'s client, inside grpcserver and with [its credit](241-credit-from-one-budget.md) | Little. But it would replace a budget that works, and tie the client to the server's sending. | not ported |
| **A client of its own, with the fixed window that gRPC's had** | The system calls. | 1,000 lines, and 500 to put the failover on it |

The window is what it was, so the streams' budget and its tests are unchanged. The pool, the request ids and the positions are still the code of package `client`.

- **Events and renewals' answers** are scanned for a watch id and a revision, and copied to the caller's connection by the goroutine that read them. It does
  so only while the stream's own goroutine is waiting with empty hands, and the position moves only if the caller's connection took the whole message.
  Anything else, such as a fragment or a caller without room, goes the old way.
- **A small call's first attempt** is sent by the reader of the caller's connection, and answered by the reader of the node's. That path judges no failure. For anything but a
  success of under 4 KiB, the call is made as before, and its first attempt turns out to be sent already.
- **A list** is copied, and not taken apart.

## What each gained

The proxy's cores at Tallowmere's load, on a quiet machine of 32 cores, three runs each in turn:

    go run ./bench dead --clients proxy --tasks 4 --rounds 0 --duration 6s

| | cores | MB | p99 to the last watcher, ms |
|---|---|---|---|
| before | 3.62, 3.61, 3.57 | 333 to 345 | 142, 22, 20 |
| the client, with events passed on | 2.50, 2.54, 2.48 | 290 to 301 | 24, 17, 11 |
| and first attempts sent ahead, in a later sitting | 2.00, 2.02, 1.91 | 304 to 311 | 191, 36, 27 |

The last row also has the server's fewer probes and window updates, and its cheaper calls. That is 45% less in all, and not quite half. The runs had one second of warm-up, so their p99 says
little, and we did not trace the 142 or the 191. What is left is 39% system calls and 9% the scheduler, on a busy machine. Fewer than eight processors were not tried.

The proxy's µs for each call, on three cores of a busy machine, with 96 callers for the small ones:

| | put | serializable get | list of 500 | get of 1 MB |
|---|---|---|---|---|
| before | 146 | 104 | 920 | 3,200 |
| the client | 75 to 115 | 48 to 72 | 780 to 1,040 | 2,700 to 3,500 |
| lists undecoded | | | 550, 830 | no change |
| first attempts sent ahead | 35 to 53 | 34, 38 | | |
| a large list kept in its first buffer | | | no change | 1,830 to 2,390, from 2,490 to 2,980 |

The first row is one run. Beside `etcd grpc-proxy`, `bench calls --ways proxy` then had a put at 1.3 times its speed alone and 2.6 times with many callers, and a get at 2.0 and 3.6.
Three of sixteen calls were slower, on that busy machine: the member list, which etcd's proxy answers itself (0.3), a lone lock and unlock (0.9), and a get of 1 MB (0.7 to 1.5 in five runs).
Package `client` is slower than etcd's at creating a watch (0.55 to 0.85), and mostly so for a get of 1 MB with many callers. So is the plain client: the cause is at the node.

## What failed

- **Decoding a list into a message that has only a header,** so that protobuf keeps the rest as unknown fields, gained nothing. It appends them one by one, to a slice that keeps growing.
- **Fifteen times the room for garbage** gained nothing for small calls, and a sixth for large ones. We left the collector alone.
- **A call that was sent ahead kept its first response** while it waited for room to ask again: 200 MB in `TestListsThatWaitTheirTurnStayWithinTheProxysLimit`, which caught it.

## The cost

The proxy does not heed `HTTPS_PROXY`, as gRPC's dialer did. Its client ignores a limit on concurrent streams, which no node sets, so a balancer between the two must pass TCP.
