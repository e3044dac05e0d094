*From a branch that never landed. [570](570-the-proxys-own-client.md) built it again, without the credit.*

# The proxy's own client

Decision: the proxy calls the nodes with a client of ours, whose reader writes events to the callers' sockets without decoding them. 2027-01-05. Stands, and replaces what [142](142-watches-pass-through-the-proxy.md) says of decoding and of processors.

## The problem

Three proxies took as much CPU as the three nodes behind them, and added half to the p99. Each event was read by gRPC's goroutine for the connection,
handed to the stream's, decoded, encoded again and written. gRPC also gives every stream the same window, which was both
[too small and too large](241-credit-from-one-budget.md).

A profile at the steady peak had 27% in system calls, 24% in the scheduler, 13% in allocating and collecting, and 8% in decoding.
Page 142 had concluded that forwarding without decoding could gain only that last figure. But the garbage is decoding's too, and the hand-off is much of the scheduler's share.

## Options

Only the last was built. The others were weighed on paper, but for the merging.

| | lines | what it leaves |
|---|---|---|
| gRPC's client, with a codec that passes bytes | about 80 | The hand-off, and one window for all streams. |
| Many watches in a few gRPC streams, with credit of our own inside | about 600, on both sides | The hand-off. It is also a second protocol, which must carry each caller's token. |
| Each event sent once to a proxy for all its watchers | that, and more | A write to each caller's socket, which is most of the cost. [Merging](142-watches-pass-through-the-proxy.md) saved a seventh. A write's ten watchers are spread over nine connections here, so there is little to share. |
| A second connection to each node, of our own, for watches alone | about 500 | A socket that the pool's probes say nothing about. Lists would stay uncounted. |
| **Our own client, under the same pool and interceptors** | about 1,100, of which 250 are the credit | The system calls. |

That is many lines, and we would not have paid them for the CPU alone. It is the only option that gives each stream a window of its own, and
that learns a response's size before it takes the memory.

The client sends with the server's code. The pool is still a gRPC balancer, and `failover.Channel` plays the part of gRPC's connection for it.
So choosing nodes, request ids and the positions of streams are the same code for the proxy as for package `client`.

## Keeping watches exact

A response that has only events is scanned for its watch id and its last revision. All others are decoded, as before.
The reader forwards one only while the stream's own goroutine is waiting with nothing left to send, which keeps the order. If the
caller has no room, the response is queued, and a queued response is always sent before a failure is reported. So a revision that counts
as given is given. Fragments are held, still encoded, until the last has come.

## What it gained

Three proxies, 50,000 watchers and 3,000 writes a second, with the stock client and a tenth of the keys, on a quiet 32-core machine. Old and new ran in turn.

    go run ./bench compare --systems cairn --rows steady --tasks 4 --duration 11s --proxies 3

| | before | after |
|---|---|---|
| p99 to the last watcher, ms | 15.2, 14.6, 14.0 | 10.9, 9.6, 10.2 |
| the proxies' cores | 5.3, 5.2, 5.0 | 4.0, 3.9, 3.9 |
| the largest proxy, MB | 162, 156, 162 | 257, 270, 231 |

The memory is garbage: the proxy now has the node's governor in place of its own limit of eight processors, and had no limit on memory in this run.

We expected half the CPU, and got three quarters. What is left is a third in system calls and a third in the scheduler, which wakes a thread for nearly
every packet. Decoding, copying and collecting are under a tenth together.

The proxy no longer heeds `HTTPS_PROXY` on its way to the nodes, as gRPC's dialer did.
