# One failover with two faces: a balancer that closes sockets, and interceptors that send again

Decided on 2027-01-05: package `client` and `cairn proxy` share one gRPC balancer and one pair of interceptors. Stands.

## The problem

With the leader's machine cut off for good, the cluster was writing again in 0.8 s and the p99 to the last watcher was 40 s.
A third of the clients were waiting for a node that would never answer. The same cure had to serve a Go program, a
program that can only pass options to `clientv3.New`, and a proxy.

## Where it sits

| option | why not, or why |
|---|---|
| A `grpc.ClientConn` for each node, behind our own type | `clientv3.New` takes options and not a connection, so the second kind of program would get nothing. We would also have to copy its TLS, token and dialer settings. |
| A dialer that closes dead sockets | It replaces the caller's own dialer, or is replaced by it. Kubernetes has one, and so do our fault tests. |
| **A balancer and interceptors** | They are plain dial options. The resolver, credentials and dialer stay the caller's, and the proxy is one more caller. |

The first design cancelled each call's context when its node was given up on. It needed a registration for every call,
and it could not see bytes, so a probe that waited behind a large response would have looked like a death. The balancer now
wraps the caller's credentials, which is the one place where gRPC shows it a socket. That socket notes when it last read
anything, and closing it fails every call with `Unavailable`. The interceptors then know nothing of nodes, and only react to errors.
The price is one field that gRPC marks as deprecated, `NewSubConnOptions.CredsBundle`.

## One node at a time

Sending every write to the leader would save two calls in three a hop, [about 0.1 ms](142-watches-pass-through-the-proxy.md#the-proxys-own-cost), and would hide a follower's death from writers.
But a program that is given one endpoint expects what one node gives: a serializable read that shows its own last write, and
a progress notice that is not behind it. So each connection keeps to one node until that fails. The differential test against
etcd relies on exactly this, and passes through both faces unchanged.

## Streams

A resumed watch needs to know how far it has come, and a quiet one cannot tell from its events. Asking for progress notices
from the client would have mixed our requests with the caller's, and etcd's rules drop a request while any watch starts in the future.
So a node sends *checkpoints* on streams that ask for them, and one after each compaction. Without that one, a quiet watch that
lost its node just after a compaction would be told that it had been compacted, though it had missed nothing.

Half of a fragmented revision is held back rather than passed on. Passing it on would save memory, but etcd's Go client joins
fragments on the assumption that nothing comes between them, so after a break every other watch would have had to wait.

A new node is asked for every watch that the caller still knows of, even one that has ended or is being cancelled. That looks
wasteful, but it means that no response is ever made up, so none can be made up wrongly.

## What failed

- **A slow link starved a large write.** At 200 KB/s a 1 MB put took 15 to 24 s in place of 5. The node said nothing while the
  request arrived, so the client took it for dead, and each copy also had only 2 s. Our first cure doubled the client's patience
  whenever one node after another fell silent. It worked, and it was the wrong end. The node now returns flow-control credit every
  half second in the middle of a message (b89004f), a copy's time limit grows with its size, and the put takes 5 s.
- **`AuthEnable` through the proxy failed,** as the differential test showed at once. A request with an id was denied its response if
  its caller had lost the right to make it, and turning authentication on does just that. Only a transaction's response shows keys, so
  only that is withheld now.
- **A resumed watch on an idle cluster got no progress notices,** because it starts one past the current revision, which etcd calls the
  future. We found this on paper. On a resumable stream the node now counts that start as the present.
