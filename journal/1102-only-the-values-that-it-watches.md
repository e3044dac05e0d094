# A light node gets only the values that it watches

Decision: under load, an entry goes to a light node as its bare summary unless the node's filter has one of its large values' keys. 2027-01-10.

## The problem

Every node had to take in every value, about 85 MB a second at the target, so a further node added room for watchers and none for bytes. [900](900-the-formats-of-this-round.md) planned this, and [1050](1050-light-nodes.md) left it out.

An entry's summary carries the chain of checksums, and each value's name. So a *thin* entry needs no new format, can be checked and applied like any other, and its values can be fetched and checked as any old one is.

## The options

| question | chosen | not chosen |
|---|---|---|
| When | When the learners need over `--direct-bytes`, or that node has stayed behind | Always: a quiet cluster's reads of new values would gain a round trip, and `cairn recover` would lose the light nodes' memory, for bytes that nobody misses. |
| The unit | A whole entry | Each value: transactions of many large values are rare, and it would take a third encoding. |
| The hint | A Bloom filter of prefixes: 2 bytes for each, and 160 ns to look up a key of 40 bytes | The ranges themselves: 3 MB for 80,000 watchers, and a search for each key. Ranges that are no prefix would be exact, but neither Kubernetes nor the fleet has them. |
| Sending it | Each Append names the filter that was used, and the node answers a stale one | A broadcast at each change: it goes to nodes that do not need it, and one that is lost needs a timer. |
| A watcher that is owed a value which was not sent | It goes to replay, which may wait | A second reference in the event: every stream would fetch by itself, and the hub's encoding would change. |
| An outage | The node copies the leader's spill until it is past its thin entries | Fetching them by name: a voter may have only its spill, so the copy would be needed as well. |
| Turning full | It waits for the next flush, and trims | Sending the entries again: a second kind of rewind, to save a second of the 30 that a recruit has waited. |
| Values that the node forwarded itself | They come back if it watches them | Leaving them out: the relay does not know who forwarded an entry, and it is a sixth of what six nodes want. |

A light inlet gets whole entries, since it serves others. So the leader's own zone has an inlet only if its learners want more than one copy between them, which each estimates from a sample.

## What the tests found

- A planted mistake, a recruit that keeps its thin entries, was not caught. The dead voter of its zone counted as about to be relayed to, so the recruit had been sent whole entries ever since.
- One watcher whose value only the bucket had, in an outage, held up all who had joined in the same turn. Those who are owed a value that takes over half a second now move to a slower pass.
- The story of a slow link first had a window sixteen times the room for laggards, and two bursts of whole entries filled that before any was thin. The defaults have a window of a hundredth.

## Measured

Three voters and six light nodes in three zones ran as processes on eight cores, with their generators, at 3,000 writes a second of the target's kind. The figures are MB a second.
The later build also has [1100](1100-three-copies.md), and followers that build the chunks, so its latencies and processor time are not this change's alone.

**Each light node has a generator and a prefix of its own,** as in [1082](1082-the-target-on-nine-machines.md). The builds ran alternately, the earlier three times and the later twice.

| | f3dbb080 | with thin entries |
|---|---|---|
| the leader receives; sends | 5.8; 24.1 to 24.3 | 5.8; 13.7 to 13.8 |
| another voter sends | 14.1 to 14.7 | 3.5 to 4.1 |
| a light node receives | 7.2 to 7.3 | 1.9 |
| a light node's cores; all nine's | 0.51 to 0.54; 5.6 to 5.9 | 0.50 to 0.52; 5.7 to 5.8 |
| the worst generator's p99, ms | 26, 63, 71 | 41, 46 |
| one run at 4,200 a second: the leader sends; that p99 | 49.2; 577 | 19.2; 120 |
| one run with a light node's link held to 4 MB a second: its generator's p99 | 8,911 | 21 |

So it saves bytes, and over loopback next to no processor time.

**One generator deals its watchers to all six nodes,** as `bench target` does. A write has nine watchers, so most nodes want most values: a light node received 6.3 where it had 7.4, and one with a watcher of every key saved nothing.
Kubernetes' API servers are that last case. The gain therefore needs clients that watch the same keys to use the same nodes, and nothing arranges that yet.
A light node was killed in each of three such runs, so that its watchers resumed on nodes with thin records. The p99s were 35 to 44 ms, against 31 to 55 with whole entries, and every answer was right.
