# A generator for a million heartbeats, and a benchmark of every call

**Problem.** gRPC's client takes about 90 µs of CPU for a small write, so 200,000 a second would take 18 of 32 cores. `bench heartbeats` also had even keys,
one size of value, one watcher, no compaction and no open loop.

| option | verdict |
|---|---|
| A second generator with its own, lighter checks | Rejected: the ledger would be written twice, and a lighter check is where a faked gain hides. |
| A lean unary client under the same generator | Chosen: `wire.Client`. It sends the frames and headers that gRPC's does, with a timeout that differs each time, so the server's HPACK work is the same. |

With it the generator took 60 µs a write at 63,000 a second, three checked deliveries included. A quarter of that was system calls, which shrink as the server answers in batches.

**Uneven keys.** Half of the writes go by Zipf's law, with an offset of 1,000. With the fleet's offset of 100, the hottest key would get 100 compare-and-sets
a second at the goal's rate. Each needs the answer to the last, so the benchmark would measure that chain.

**Connections.** Twelve carry the writes, as a dozen API servers would. `--connections` changes that, and `--stock-client` goes back to gRPC's client.

## Every call

`bench calls` writes each call once, against gRPC's interface. The five ways are five implementations of that, of which JSON is a small one of our own.
Three things that it had to avoid:

- etcd's client signs in again for each new stream if it has a password, so a row would time bcrypt. It is given a token.
- etcd's proxy answers a renewal only every third of the TTL, and has no `RangeStream`. Those rows are left out for the proxy.
- etcd's proxy answers serializable reads from a cache. That row stays, and is not like for like.
