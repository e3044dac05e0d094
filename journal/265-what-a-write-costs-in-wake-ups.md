*From a branch that never landed. Huge pages and prefetching were taken up in [520](520-updates-off-the-tree.md) and [522](522-the-collector-at-a-high-rate.md).*

# What a write costs in wake-ups, and four tries at it

Decision: a node draws fewer bandwidth probes, asks for huge pages again and overlaps its searches, and a voter does not commit by itself. 2027-01-05. Stands.

## The problem

At Tallowmere's peak three nodes take 5.2 to 6 cores, where the goal is a third of etcd's 10.9. The steady p99 is 8 to 10 ms, where the goal is about 4.5.
And heartbeats alone had fallen from 78,000 a second to 63,000 since [the removals](220-what-was-bought-for-the-benchmark.md), which nobody had timed with them.

`perf` counted 75,000 context switches a second in the three nodes, or 25 for each write. Switching and waking were 30% of the samples, writing to
sockets 13%, syncing 8% and compressing 6%. No function of ours was above 1.2%. So the cost is the number of packets and hand-offs, and not the work in them.

We also sorted the slow writes by when they were due. In most runs 60 to 95% of the slowest 1% were due during a broadcast, which wakes 3,000
connections in the one generator. Without those the p99 is 5.5 to 7 ms, about twice the median, since 2% of writes lose a race and go round twice. About once in a run
the generator itself stalls for 70 ms, and sends late. A second, small generator beside the first saw a p99 of 7.4 ms where the first saw 9.2.

All figures below are from a 32-core AMD EPYC machine that ran nothing else, with the stock client, in the order of the runs. Its host had other tenants.

## Fewer bandwidth probes: kept

gRPC's Go client sends a ping whenever it receives data and has no ping outstanding. We already [held the answer](08-our-own-transport.md) until the next write,
so every second event brought a ping back. Now the answer waits until 32 KB more have been sent. It must not wait longer: at 43 KB the client would take the trickle
for a full window and enlarge it, and a slow reader would then buffer more.

    go run ./bench compare --systems cairn --rows steady --duration 20s --warm-up 3s

| | before | after |
|---|---|---|
| cores of the nodes | 5.95, 5.96, 5.45 | 5.59 |
| cores of the generator | 3.68, 3.66, 3.37 | 3.39 |
| median of writes due during a broadcast, ms | 8.4, 8.2, 7.2 | 7.1, and 6.4 in the third run |

Our script cut off the other figures of the second and third runs after, so this suggests a gain of about 5% and does not show it. The change stays because it is five
lines and plainly sends fewer packets. A connection's first large read may take a round trip more, since the client has measured a longer wait.

## Huge pages: back

The rule was that a mechanism returns only if all three pairs are over 10% worse without it, with four cores a node. Huge pages make no difference to the steady p99,
which is all that we had looked at. But a search among a million keys misses the TLB at every level, which in a virtual machine costs two walks.

    go run ./bench heartbeats --cores 4 --writes 400000 --cairn-flag=--memory-bytes=12GiB --cairn-env GODEBUG=disablethp=1    # or 0

| | with | without |
|---|---|---|
| writes a second | 53,908; 54,447; 54,424 | 43,682; 41,389; 43,106 |
| nodes' CPU a write, us | 159; 163; 161 | 191; 199; 187 |

## Overlapping the searches: kept

The leader's step is serial, and a third of it was waiting for memory in one search after another. While writes wait, it now walks the tree for sixteen of them together
before it decides them. `go test ./internal/store -run xx -bench Find` takes 20 to 24 us for sixteen keys where it took 32 to 41.

    go run ./bench heartbeats --writes 800000 --cairn-flag=--memory-bytes=12GiB

| writes a second | one search at a time | sixteen |
|---|---|---|
| huge pages | 59,137 (the machine's first run); 79,283; 80,034 | 82,899; 86,091; 78,417 |
| small pages | 59,007; 64,024; 66,473 | 68,076; 74,722; 73,404 |

That is 10 to 17% with small pages, which is what a node under 4GiB has, and within the noise with huge ones. We had expected 95,000. The nodes and the generator
then use 23 of the 32 cores, at 170 to 180 us of the nodes' time for a write, or 5,700 writes a second for each of their cores.

## A voter that commits by itself: removed

With three voters, the leader's sync and one follower's are a quorum. So the leader can tell a follower "this lacks only your sync", and the follower can show the entry
without waiting for a commit notice. Reads must then wait for all that was so offered. [Twice before](03-the-slowest-writes.md) we only thought about it. It is the commit
"protocol: try letting a voter commit what lacks only its own sync".

| 15 s each | as it is | with the offer |
|---|---|---|
| median to the last watcher, ms | 3.33, 2.98, 2.78 | 3.08, 2.82, 2.53 |
| p99 | 12.1, 7.83, 10.2 | 11.6, 9.74, 8.08 |
| cores | 6.19, 5.79, 5.63 | 6.25, 5.88, 5.60 |

The median gains 7%, and the p99 nothing that shows. The leader's own watchers still wait for an acknowledgement, so only one hop goes. And the simulation found a price within
five seeds. If the lease lapses between an offer and its acknowledgement, the leader may not commit what a follower has shown, and every read waits until the bucket is back.
The commit lets the leader commit that much anyway, which the simulation rightly reports as a breach of promise 4. Between zones a hop is worth more, but not a weaker promise.

## Also tried

- **Four processors in place of the governor's eight or more** (`--cairn-env GOMAXPROCS=4`): 5.54, 5.45 and 5.53 cores against 6.19, 5.79 and 5.63, the same p99, and loading takes 60% longer.
  Pinning each node to four cores had given 4.9 cores and a median of 2.1 ms, so most of that gain was from staying on the same cores. That is the operator's choice and not the node's.
- **A flag in the watchers' interval tree** that spares most visits to a left child. Nested prefixes set it on nearly every node of a path, and a benchmark showed no gain. It was eight lines, and was not committed.

## Where that leaves the goals

A server that only relays takes 1.7 cores. A third of etcd's leaves under two cores for three syncs and six messages between nodes for each write, on machines where waking a
core costs 30 us. We see two ways there, and took neither. Waiting to batch would save CPU by raising the very latency that matters. One thread that polls every socket would
mean giving up Go's scheduler in the server.
