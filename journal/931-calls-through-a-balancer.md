# Calls through a balancer that ends HTTP/2

Decision: a write's sole copy carries a ticket, and every call of package `client` and the proxy has a path that only Cairn knows. 2027-01-10.

## A copy that comes twice

A sole copy whose compare fails is not logged. So a balancer's second delivery could be applied after the caller was told that it had failed ([edges-4](bugs/bug-edges-4-a-balancer-repeats-a-sole-copy.md)).

| option | verdict |
|---|---|
| Log every failed compare | Each would cost a commit and an id, for everyone, with or without a balancer. |
| The leader remembers the ids that it answered | It forgets at a failover, and cannot tell a new id from one that it has dropped. |
| A node remembers the ids that it let in | The same, and two proxies share no memory. |
| The client names its own series | A balancer can repeat the stream that announces it, at a second proxy. |
| **The server names a book, and the client counts** | Chosen. A book is one number while calls come in order. To forget is safe, since it only turns a copy away. |

To write, read and take a ticket costs 180 ns and one allocation (`BenchmarkTicket`, on a busy machine), and the header has about 30 bytes. Reads and stock clients have none.
Calls can pass each other between getting a serial and reaching the socket, so a book keeps up to 512 gaps open.
A server that is stopping keeps its books. Otherwise a write that was on its way would be in doubt, where it used to be served.

A write that is turned away is repeated under its id, and a repeat is always logged.

## A server that ignores the addressee

etcd ignores `cairn-for` ([edges-1](bugs/bug-edges-1-another-cluster-behind-a-balancer.md)), and a response's header comes too late for a write.

| option | verdict |
|---|---|
| An unknown `content-type` | gRPC's server falls back to protobuf. |
| An unknown `grpc-encoding` | etcd refuses it, but gRPC's client then copies every message through a compressor. |
| **Another path** | Chosen. No server can serve it by mistake. |

It costs a program's gRPC traces their usual method names, and a balancer that routes by path one more rule. A new client cannot use a node of v0.4.0, and says so.
Older clients still work with new nodes, without either protection.

The path did not last: it broke users' interceptors and balancers, and [960](960-an-encoding-in-place-of-a-path.md) replaced it with an encoding.
