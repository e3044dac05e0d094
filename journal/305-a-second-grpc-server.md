*From a branch that never landed. Not ported.*

# A second gRPC server, behind a flag

Decision: `--grpc-server=grpc-go` serves clients with `grpc.Server` behind the same `Call` interface as our own server, which stays the default. 2027-01-05. Stands.

## The problem

[Our own server](08-our-own-transport.md) saves between a seventh and a third of a node's CPU, but nobody upstream patches it. An operator who hears of
a new attack on HTTP/2 had nothing to switch to. Our handlers had also come to depend on what only our server offers: a write that never waits,
a message sent in parts, and memory charged to the call.

## Options

| | |
|---|---|
| Register the services with `grpc.Server`, and admit calls in interceptors | A unary interceptor runs after its request is decoded, so the seats for decoding would be lost, and a call that never sends its request would not be counted. Not built. |
| Admit calls in `InTapHandle` | It is experimental, and a call that it admits may never reach a handler that would release it. Not built. |
| `grpc.Server.ServeHTTP` under `net/http` | It would keep JSON over HTTP/2, but grpc-go calls it experimental, and it is not the server that everyone runs. Not built. |
| **One handler for unknown services, and a codec that passes bytes through** | Chosen. The handler runs on a call's headers, and both servers share one table of methods. |

`Call` and `Server` became interfaces. The pieces of a variadic call through an interface escape to the heap, so the two callers of `TryWrite` that
passed a single piece now keep a slice for it. The rest of the client port is shared: TLS, the limit on connections, and the gateway.

## What we had wrong

A trial had taken about 130 lines, and this takes about 300. The difference is admission:

- `SendMsg` returns once a message is queued, whatever its size, so an unread response would have stopped counting at once. We give grpc-go a buffer whose
  pool is a channel, and wait until the buffer is put back.
- We first left unread streams alone, and the test of that showed one such watcher keeping the memory that all the others need. grpc-go queues a status
  behind the data and offers no reset, so we close the connection.
- A handler that is blocked in `RecvMsg` cannot be woken from outside. An anonymous call, which may be evicted, runs its handler on a second goroutine.
- grpc-go answers 415 to JSON over HTTP/2, which curl chooses under TLS. With the flag, the server prefers HTTP/1.1.

overload.md lists what is still missing.

## How it is tested

Package `etcdapi` runs all its tests a second time in a child process, alongside the first run. Seven are skipped there: six of JSON over HTTP/2, and one of
requests that wait for memory. One test in `test/e2e` runs three nodes and a proxy with the flag, TLS and a user, across a failover. We have not measured
this path's CPU or latency, nor run the fault tests or `test/abuse` against it.

`BenchmarkPut` makes 150 allocations with our server, before the interfaces and after, and 196 with grpc-go's. On two cores the second run takes the
package's tests from 21 s to 24 s, and from 51 s to 81 s under the race detector (one run each, on a shared machine).
