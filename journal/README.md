# The journal

The journal has a page for each key decision: the problem and how we knew of it, the options with their numbers, the choice, and our wrong guesses.
A page tells of its own day and is not rewritten when the code moves on, so read [the design](../docs/design/architecture.md) for how things are now.

The decisions below still stand, and explain most of Cairn's shape. The rest is in [the list of all pages](contents.md),
[the bugs](bugs/README.md) and [the records of runs](contents.md#records-of-runs).

## Replication

| Decision | Pages |
|---|---|
| Cairn speaks etcd's API, so that clients, test suites and an oracle already exist. | [20](20-why-the-etcd-api.md) |
| The bucket chooses the leader. The voters fence the old one first, so nobody waits for its lease to end. | [01](01-leader-lease.md) |
| A write is confirmed once a quorum has synced it, although the bucket has it a second later. | [06](06-synced-or-in-memory.md), [1131](1131-two-syncs-again.md) |
| A takeover makes two trips to the bucket, so that it stays safe if an old head is put back. | [440](440-a-takeover-in-two-trips.md) |
| The old leader answers reads until its successor needs nothing more from the bucket. | [1040](1040-a-caretaker-for-reads.md) |
| A quorum goes on confirming writes for six hours without the bucket. | [460](460-the-outage-lease.md), [461](461-the-backlog-on-the-disk.md) |
| A failover without the bucket is possible, but off by default. | [700](700-the-line-of-succession.md) |
| A node that finds the head lost halts, and only `cairn init` makes a cluster. | [100](100-a-lost-head.md), [400](400-only-init-makes-a-cluster.md) |
| The store remembers request ids, so a write that is repeated after a failover applies once. | [22](22-verdicts-and-request-ids.md) |
| Renewals of leases are answered from the leader's memory, and stay out of the log. | [455](455-renewals-leave-the-log.md) |

## Storage

| Decision | Pages |
|---|---|
| States are immutable, yet an update copies no path of the tree. | [520](520-updates-off-the-tree.md) |
| Large values live outside the heap, and are compressed once. | [200](200-values-leave-the-heap.md), [1000](1000-a-value-is-packed-once.md) |
| A chunk keeps the order of changes apart from their values. | [1010](1010-the-order-apart-from-the-values.md) |
| A snapshot writes only what has changed, and a node restarts from a checkpoint on its own disk. | [1020](1020-layers-and-outlines.md), [920](920-a-checkpoint-on-each-disk.md) |

## Speed and scale

| Decision | Pages |
|---|---|
| Cairn has its own gRPC server, and one thread runs the whole of a write. | [08](08-our-own-transport.md), [1130](1130-one-loop.md) |
| Watchers that lag share passes over the history. | [41](41-replay.md) |
| Under overload, writes wait in one fair queue with a line for each caller. | [1060](1060-one-fair-queue.md) |
| Followers relay entries and upload chunks for a busy leader, and light nodes serve the watchers. | [1100](1100-three-copies.md), [1121](1121-followers-upload-the-chunks.md), [1050](1050-light-nodes.md) |
| A client hears of a dead node from the survivors. | [141](141-told-by-a-survivor.md) |

## Testing

| Decision | Pages |
|---|---|
| A fault test is judged against the history in the bucket. | [60](60-judging-a-run.md) |
| The simulation is measured by the bugs, planted on purpose, that it catches. | [63](63-simulation.md) |

## Adding a page

Put a decision in this folder as `NUMBER-a-short-title.md`, a bug in `bugs/`, and the record of a run in `runs/`. List a bug in [the bugs' index](bugs/README.md), and
anything else in [the list of all pages](contents.md). If a decision replaces an older one, give the old page a first line that names its successor, and update this index.
