# 430. One answer to "what is wrong now"

## The problem

Outside checks of v0.2.0 made the store answer `AccessDenied` for a minute. Writes stopped after 15 s. No node logged a line, every
check passed, and a put waited 20 s to be told `context deadline exceeded`. With reads throttled, a winner never opened its epoch,
and `/readyz` and `/serving` passed throughout. A script that restarts nodes by `/readyz` would have stopped nodes that could not start again.

The protocol retries by design and logs failures at debug level, so nobody owned the question. Each surface had its own few conditions.

## What was chosen

`admin/health.go` turns a node's state into a list of problems, each a warning, unsafe for restarts, or stopping writes. `/readyz` uses the
list at once. A loop keeps those that have lasted, logs them, and offers them to the client API. The bucket is judged in the wrapper
that already counted its requests, so a first start, a restore and any later code are covered without knowing of it.

| question | options | choice |
|---|---|---|
| When do failures count? | Each one: at 1% of errors, a line in every 100 requests. A rate over a minute: too late, and an idle leader makes about 12 renewals in one. Counts. | Four in a row over 0.5 s is unsafe; by arithmetic that is 1e-8 a request at 1%. Eight of the last 32 is a warning; 3e-10. Five of 20 would be 4e-7, or once in seven hours at 100 requests a second. Each kind of request is judged apart, since a policy may deny only puts. |
| How does a follower know? | Probe the bucket: a put every 5 s is $2.60 a month for each node, and says nothing of the leader's credentials. A flag in `Append`: no cause. A message. | A message outside the protocol, sent only during trouble. |
| How does a client with a 5 s deadline hear? | Refuse at once: writes that would have outlasted a short outage fail. Refuse just before its deadline. | The second: a tenth of what is left, and at most 250 ms early. The proxy passes such a refusal on once under a second is left. |
| A winner that has not opened | No leader from the first moment: with 2 s puts an ordinary takeover takes 4 to 5 s, so it would end streams and have HAProxy close every connection. | `/readyz` and `cairn_has_leader` are strict. For clients it passes for a leader for 3 s, once for a whole run of winners. |
| What is shown | The store's whole error may name accounts, and the SDK may quote a credential program's output. | Its code, or the root of the error. The log has it all. |

Only the chosen options were built. The others' figures are arithmetic, or from the outside checks.

## A node that cannot start

It must tell `etcdctl` why, and must not draw calls from healthy nodes. Serving gRPC errors does the first and not the second: etcd's client
goes round all connections that work and does not repeat a write, so one bad node of three would fail a third of the writes. A greeting followed by GOAWAY
makes the connection work for an instant, which resets the client's back-off.

So the node fails the HTTP/2 greeting with a header whose invalid name is the reason. grpc-go quotes it in its connection error. The words around it are
odd, and other languages' clients see only a failed connection, as before. A test holds both halves, in case grpc-go stops quoting.

## Advice that blamed healthy nodes

A node with a stale `--peer-advertise` hears nobody, and cannot tell that from dead voters until it sees the lease renewed. It advised replacing them meanwhile.
My first fix withheld that advice for a lease in every case. The simulation's story of two restarted nodes wants it within 5 s, and rightly: they hear each other.
Now only a node that hears no voter waits.

## Measured

Three nodes and a proxy, the emulator's defaults, one run each, with etcdctl 3.7.4:

| fault | leader logs the cause | a follower | warning of the lease | writes stop |
|---|---|---|---|---|
| 503 | 2.7 s | 2.9 s | 4.7 s | 14.0 s |
| connection refused | 1.9 s | 2.1 s | 4.6 s | 13.9 s |
| no answer | 6.5 s | 6.7 s | 7.8 s | 14.0 s |

## Left open

- An idle leader with a long `--lease` learns of an outage only at its next renewal.
- A linearizable read, and a write whose outcome is unknown, get etcd's exact words and so no cause.
- `etcdctl endpoint health` is a read, and passes while only writes have stopped. Raising an alarm would fail it, but tools take an alarm for a full or corrupt store.
