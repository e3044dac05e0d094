# The hub at 200,000 events a second

Decision: watchers of a key or a prefix are in hash tables, a batch's events are offered together, and the watchers of one turn catch up together. 2027-01-08. Stands.

## The problem

The hub's one goroutine has 5 us for each of 200,000 events a second. It took 3 to 4 with ten thousand narrow watchers, and 10 to 14 with one for each of a million keys.
It also handed a stream to a courier at the first event, so that the rest of a batch needed writes of their own.

    go test ./internal/watch -run xx -bench Heartbeats -benchtime 2000x

The hub's microseconds for an event, on three cores of a busy machine, where runs differ by a third. The last column has each run that we made of the result.

| watchers | before | hash tables alone | and batches |
|---|---|---|---|
| 3 on everything | 0.5, 0.8, 0.7 | 0.5 | 0.4, 0.4, 0.4 |
| 10,000 prefixes | 3.7, 4.1, 3.0 | 1.8 | 1.6, 1.7, 1.5, 1.3 |
| 10,000 other ranges | 2.9, 2.8, 3.8 | 3.5 | 2.8, 2.2, 3.1, 2.4, 3.0, 3.4 |
| 1,000,000 keys | 14.4, 9.9, 14.0 | 3.3 | 3.1, 2.9, 3.2 |

Batches gain mostly in the couriers, which are woken less: with prefixes the whole process took 7.2 us an event, then 3.9, then 2.3 to 2.9. Flushes fell from 0.92 an event to 0.73.

The goal of 1 us is met only by wide watchers. What is left is about eight dependent misses of the cache, from the table to the stream. Overlapping those across a batch
is the next step. A node of three has a third of the watchers, and in `bench heartbeats` the hub was under 5% of the nodes' CPU.

- **A flag that spares the tree most visits to a left child** was tried a second time, now that nested prefixes are not in the tree: 2.6, 2.8 and 2.9 us against 2.4, 3.0 and 3.4, and slower to add a watcher. Dropped.
- **A larger outbox** was only thought through. 4 MiB is 40 ms of everything at this rate, but a parked watcher goes on while its outbox still has 1 MiB, so its socket does not idle.
  And the guide tells users what a client that stops reading may hold. We did not count how often watchers are parked at the full rate.

## Creating watches

A proxy that leaves a node resumes 17,000 watches at once. Each looked through the changes that it had missed by itself, on the hub's goroutine: 18 us for 400 revisions.
The watchers of a turn now form a group, which looks once, and so may look through 4,096 changes where one watcher had 512. Requests that arrive together are answered in one write.

With a thousand streams that gained nothing at first. Once they had filled the connection's window, they all stood in its line, and every later message joined the line
because it was not empty. Each then cost a wake-up and a write. A message may now pass the line if it leaves 16 KB of room.

    go test ./internal/server/etcdapi -run xx -bench Resume -benchtime 5x

| ms, on three cores with the client | before | together | and passing the line |
|---|---|---|---|
| one stream | 212, 218 | 90, 82 | |
| 1,000 streams | 289, 305 | 272, 274 | 120, 117 |

**A watch from the present is still slower than etcd's:** 0.56 ms against 0.33 alone, and 0.79 to 0.93 of its rate with many callers, in one run on a busy machine
(`go run ./bench calls --ways direct --calls watch-open,watch-create-cancel,get`). A linearizable get took 0.54 ms there, so it is the round trip to the leader, which etcd does not make.
Watches that wait on one stream share that read, but one at a time cannot. We looked for a way to answer `created` first and fix the start afterwards. There is none:
a write that the client makes on hearing `created` may reach the leader before the node's question does, and the watch would miss it. It would take leases under which no write is confirmed
before every node has it, or a weaker promise 21.
