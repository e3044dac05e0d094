# Watchers at the target

Decision: the hub takes a failover's crowd in large turns, and leaves unpacking to whoever sends. 2027-01-10.

## The crowd

A killed node's 167,000 watchers took 2 to 4 s to be current. The hub placed 256 in a turn. Those that waited fell over 4,096 revisions behind, went through replay, and waited again.
The index also lagged by up to 15,000 revisions, so a watcher that had missed nothing could not skip to the present. And a machine's 50 keys were over the 32 that are looked up without a turn, which cost each watcher a write to its socket.

Now a turn takes 2,048, each joiner lets the hub look eight changes further back, a lookup waits up to 100 ms for the index, and 128 keys are free.
With 500,000 watchers and 9,000 writes a second on twelve busy cores, the p99 after a kill went from **4,054 to 620 ms**, in one run of each. The four changes were not timed apart.

The first version waited for the index inside every lookup. One caller holds its stream's lock, which the hub needs, so the wait is now a call of its own.

What is left is about 10 µs for each watcher, half of it in the index. While thousands of streams create watches, the hub gets a third of a core, and tasks wait 0.2 s for it.
Letting only a few streams create at once might help. It was not tried, since a slot that is held across a wait would stop all.

## Unpacking

Once values were packed with zstd, the hub unpacked each plan's values with up to three helpers, and waited for them. At 30,000 writes a second on a busy machine, writes confirmed in 20 ms and watchers were **4 s** behind.

| option | |
|---|---|
| More helpers | The hub still waits for whichever of them has lost its core. |
| Plans made ahead, as in replay | It has the same wait, and a plan is void once a watcher joins. |
| **The first sender fills the event's gap** | Chosen. The couriers already work side by side, and the bytes are in the right core's cache. |

A gap keeps its record alive, so the hub fills the oldest itself beyond 8 MiB. Afterwards the p99 to the last watcher was within 10 ms of the p99 to confirm.
A decoder for each processor, in place of 32 that take turns, made unpacking 6 to 17% quicker in a small benchmark.
