# gRPC's server side, written again

## The problem

[Our first profile](03-the-slowest-writes.md) looked flat because we read it by function. Read by *goroutine*, half of a
follower's CPU went to talking to clients: of 16.6 s in 12, gRPC's writers took 2.6, handlers 2.4, readers 0.8, the hub
0.9, and the scheduler, mostly on their behalf, 2.5. Only 1.8 s of that was the `write` calls that a delivery must make.

An event went from the hub to its stream's goroutine, then to its connection's writer, and then to the socket. The hub
could not send for itself, since `SendMsg` blocks on a slow client and there is no way to ask first.

Our generator also flattered us. etcd's Go client answers data with a ping, to size its windows, which wakes two more
goroutines in the server. The generator did not, so we added `--stock-client`. The nodes then took 7.2 cores, not 5.1.

## Options

| | |
|---|---|
| Tune `grpc.Server` | Stream workers and fixed windows had been tried. The hand-offs are its structure. |
| `grpc.Server.ServeHTTP` over `net/http` | Has a writer goroutine too. Not built. |
| Write watch frames behind gRPC's back | Two parties would spend one flow-control window. Not built. |
| **A server of our own on `x/net/http2`'s framer** | Chosen (f38a4ba, 73da3c9). 6bb25fc is the last with `grpc.Server`. |

We would rather use a library, and still do for all that parses: frames, HPACK, protobuf, TLS, and the generated
services. What is ours is flow control and the life of a call, about 1,400 lines in [internal/server/grpcserver](../internal/server/grpcserver).
Whoever has a message appends it to the connection's buffer and makes one write that cannot block. The hub does so for up
to eight streams, and a few couriers for the rest. A stream without room falls back on its own goroutine, as before.

## The measurement

Full size, 15 s, alternating, on a quiet machine. The first run on it is the first figure of each "before".

    go run ./bench compare --systems cairn --rows steady,kill --duration 15s [--stock-client]

| | before | after |
|---|---|---|
| cores | 5.10, 5.00, 5.49 | 4.36, 4.34, 4.24 |
| p50, ms | 2.80, 2.50, 2.80 | 2.47, 2.56, 2.46 |
| p99, ms | 16.5, 6.23, 8.74 | 7.04, 7.68, 6.99 |
| stock client: cores | 7.28, 6.71, 7.19 | 5.12, 4.81, 5.03 |
| stock client: p99, ms | 27.3, 24.2, 30.7 | 24.3, 19.2, 22.2 |

So a seventh of the CPU went, and three tenths with real clients. **We had expected the p99 to fall, and by itself it did
not.** But with sending in our hands, a crowd could be [served gently](03-the-slowest-writes.md#later-stage-by-stage),
and so could [a storm](47-giving-way.md). With the stock client, the slow writes are those due while the one generator
process takes in a broadcast.

With a change that 300 watch in every tenth write (a patched workload, a tenth of the keys), 8aa8927 against c5956b9,
which differ in more than this: p99 7,675, 13.5, 13.6 ms against 8.3, 8.6, 7.3; cores 12.9, 6.9, 6.4 against 5.3, 5.3, 4.9.

It also closed a hole. A request is charged to its client when its length arrives, so half-sent ones now count.

## What it cost

A second reader attacked it with raw frames, a fuzzer and h2spec, and found eight bugs (217f4c6 and after).
None lost or repeated an event. The ones to learn from:

- **"Never blocks" forgot the lock.** One SETTINGS frame on a connection with 60,000 streams held it, and so the hub, for
  7.7 s. Unread trailers did for 26 s, through a buffer that grew quadratically. Both now take microseconds.
- **Answering a client's probe only with the next write** saves packets, but the client took the wait for latency, and
  its windows never grew. Probes are now answered at once after large writes. *A loss remains:* with 40 ms of latency, a rare 4 MB
  read among small calls takes two round trips where it took one, and a connection's first took up to 22 against 12.
- **We lost what gRPC did unasked**: dropping a client that acknowledges nothing for 20 s.

h2spec passes 118 of 145 and fails 22, which send plain HTTP requests, priorities, or stray frames that we ignore.
Compressed requests and response metadata are not supported; Cairn had used neither.
