# etcd's metrics, where they are true

**Problem.** Under a real control plane, 13 of the 15 alerts of etcd's mixin could never fire, and 15 of its 16 queries were empty, since no metric had etcd's names.

**Rule.** A name is served only if what the mixin concludes from it is true here. [The guide](../docs/operate/monitoring.md#etcds-alerts-and-dashboard) lists the rest.

| metric | the obvious source | why not, and what instead |
|---|---|---|
| leader changes | the epoch | It counts the cluster's whole life. The alert takes an absent series for 0, so a first scrape would look like dozens of changes. It is the epoch less the one found at the start. |
| quota | `--quota-backend-bytes` | With small values the memory's bound comes first, and the store would be full at a few percent of that figure. It is the size divided by the share in use, so the alert's ratio is exact. |
| the database's commits | puts to the bucket | They take 50 to 300 ms in good health, against an alert at 250 ms, and no write waits for them. Left out. |
| peers' round trips | the kernel's estimate | That misses a slow process, which etcd's probe sees. The transport has no ping. Left out. |
| peers' failed sends | failed dials | A node is dialled for as long as it is known, wanted or not. Left out: the alert also goes by `up`. |
| gauges named `_total` | | `promtool check metrics` refuses them, and the mixin uses none. Left out. |

## Counting calls

An interceptor would miss the calls that take no goroutine, and the usual one looks up three or four labels for each. So the transport counts, where every call begins and
ends. Each method has 16 sets of atomic counters, a connection uses one of them, and a scrape adds them up. Labels are the registered methods and gRPC's 17 codes.
Counters in each connection would share nothing, but a scrape would have to visit 50,000 connections.

`go test ./internal/server/etcdapi -run '^$' -bench SmallCalls -benchmem`, old and new in turn, on four cores of a machine with a load of about 60:

| | CPU a call before, µs | after | allocations | bytes |
|---|---|---|---|---|
| compare-and-set | 8.7, 9.3, 9.0 | 9.2, 9.8, 7.6 | 12, unchanged | 2,832, unchanged |
| get | 8.0, 9.2, 7.1 | 8.5, 8.5, 7.4 | 17, unchanged | about 1,700, unchanged |

The noise is larger than the cost, which is six atomic additions and a little over one reading of the clock. Contention between many cores was not measured.

## The client port

etcd shows `/metrics` to whoever passes TLS. Here a node with TLS and no CA would then show its counts and its followers' names to strangers, whom it refuses a status. So strangers get 401.
