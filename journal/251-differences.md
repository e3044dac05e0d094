*From a branch that never landed. Not ported. [690](690-bytes-between-zones.md) halves the bytes without differences.*

# Differences

Decision: an update is not sent as a difference from the value that it replaces. 2027-01-05. Stands.

The aim was half the bytes between nodes. [Packing a value once](250-compressing-a-value-once.md) changes none of them, and zstd would take off a fifth to a third.
But an update changes little. With the previous value as its dictionary, a pod's update takes 406 bytes in place of 2,925, and a node's 51 in place of 5,676.
An encrypted value gains nothing.

## In a chunk

A chunk has each previous value in the same block as its successor, so the block's compression finds the difference already: a pod's previous value adds 166 bytes.
That needs plain values, which is why chunks have them. An explicit difference would have nothing left to win.

## Between nodes

The commit "node: try sending an update as a difference from the value that it replaces" has the trial, and the next one removes it. The node that the client asked takes
the difference of the two packed values, and the leader passes it on. A receiver makes the entry whole before its step sees it. So logs hold whole entries, and an
acknowledged one never depends on the cache. A receiver that lacks the base drops what came with it, and asks for whole values for ten seconds.

    go run ./bench compare --systems cairn --rows steady --scale 0.05 --rate 1000 --duration 5s --warm-up 2s

These are alternating runs on a very busy machine. The bytes can be trusted, the cores only roughly, and the latencies not at all.

| | MB/s between nodes | cores | bases that were missed |
|---|---|---|---|
| whole values | 5.91, 5.80, 5.58 | 1.72, 1.71, 1.51 | |
| differences | 2.30, 2.17, 3.94 | 1.78, 1.80, 1.71 | 0, 0, 1 |

**It works: 38% of the bytes,** while nothing is missed. For Tallowmere that is about $600 a month. In three longer runs with `--scale 0.2 --rate 600` it took 2.5 to 2.9 MB/s,
against 3.3 in one run without, because bases were missed, though the page cache had room for every value. In two of them a write took 2 s. The one miss that we traced was a follower that
had the base in its log, and had not yet published it.

We expected the cold cache to be the only cause. That race could be mended, and a dropped request could be repeated at once. What cannot be mended is this: entries are applied in order, so a follower that lacks one base can
acknowledge nothing behind it until the leader has sent that entry again. A value that is not at hand would hold up other clients' writes, if only for a round trip. It would also put a read of the
cache, on every node, before each acknowledgement. And the gain vanishes just where the store is larger than memory. So it went.

## Two ways that hold up nobody, and do not reach half

These were worked out, not built.

| | bytes, as a share of today's |
|---|---|
| Each stream remembers the values that it has carried, so no base can be missing. With 16 MB at each end of each stream, 29% of the fleet's updates find theirs, and with 64 MB 48%. | about 82%; 70% |
| A request carries a difference, whose miss delays only itself, and the leader does not send a value back to the node that it came from. | about 64% |

The first depends on how uneven the keys are, which is to say on our own workload. The second is the one to try if the bill for traffic between zones comes to matter more than the lines.
