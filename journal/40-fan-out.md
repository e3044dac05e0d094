# From a commit to its last watcher

Each write goes to about ten of 50,000 watchers, on thousands of connections, and this is half of the number that Cairn
is judged by. The other half, the commit, holds the node's lock, so publishing may do next to nothing.

Publishing appends to a list and wakes the hub. The hub finds the watchers in an interval tree, encodes the event once,
and appends it to their streams' outboxes. Each stream's own goroutine (gRPC's handler, which exists anyway) hands the
bytes to gRPC, whose codec splices them in as they are. That is three hand-offs, the last inside gRPC.

## Options, none of them built

- **Send from the hub**, saving a hand-off. gRPC's send blocks on a slow client, and has no way to ask first.
  ([Since built](08-our-own-transport.md).)
- **A lock around the tree**, so that streams add their own watchers. After a failover thousands would queue for it, and
  the hub behind them. Instead the hub owns the tree, and takes at most 32 such tasks between looks at history. The same
  queue puts progress notices between revisions, which is all that keeps them in order.
- **A trie of prefixes.** Faster for the usual watch, but arbitrary ranges would need the tree as well.
- **Events that point at the stored value** rather than copying it. No garbage, but a 100-byte event that waits for a
  stopped client would keep a 256 KB block alive, and the bound on memory would mean nothing. Replay pays for this choice
  (41-replay.md).

## The measurement

The hub alone, with 50,000 watchers on 2,000 streams whose clients read at once, and 3,000 writes of 6.7 KB a second.
The time runs from before a write is decided to its last watcher's send. 32 cores, shared with other work (load average
14 to 29); one run each.

    go test ./internal/watch -run '^$' -bench 'Steady|Everyone|Storm' -benchtime 1x [-revisions 1000000]

| meanwhile | lasted | p50 | p99 | history read |
|---|---|---|---|---|
| nothing | 10 s | 167 µs | 380 µs | |
| all 50,000 are created at once | 0.58 s | 522 µs | 15.6 ms | |
| they replay a minute | 3.8 s | 75 µs | 26.8 ms | 2.07 times |
| they replay 5.6 minutes (41 GiB) | 17.0 s | 64 µs | 4.7 ms | 1.14 times |

The last three rows time one watcher of everything that was already live. Earlier runs of the middle two had p99s of 8.2
and 4.7 ms, so the tails say as much about the machine as about the hub. A minute of history (298 MiB) is little more
than a pass reads ahead, so one turning back would account for a second reading. The benchmark has no disk cache.

**A wrong guess.** The steady p99 first came out at 6 to 10 ms, and we suspected the collector. A trace showed one
collection, of 12 ms. The benchmark was creating its watchers inside the timed window, and that was the slowest 1%.
