# Light nodes

Decision: `--light` makes a process that writes no log, calls nothing synced and never bids. It gets whole entries, caches a bounded number of values, and turns full in place if a seat stays empty. 2027-01-10.

## The problem

At ten times the fleet every node needed 33 GB of disk and wrote 180 MB/s to it, though twelve of fifteen only served watchers. An outside prototype showed that such a node could do with a tenth,
but only a sleep kept it from taking the lease.

## The role

[900](900-the-formats-of-this-round.md) planned a flag in the hello, entries as summaries, and a new incarnation for a node that becomes full. Less was needed.

The protocol already had a node that acknowledges nothing: one whose disk hangs. No leader makes it a voter, and every rule is safe beside it. A light process is that node on purpose, plus one condition in `eligible`.
So the simulation's whole history of hung disks applies, and the way back, a disk that works again, is the way to turn full.

| option | why not |
|---|---|
| Turn full under a new incarnation | It drops the node's 80,000 watchers and restores 6,000,000 keys, just when the cluster is a node short. It would add no safety, since the light process has acknowledged nothing. |
| Turn light again when the lost voter returns | It needs a rule for acknowledgements in flight. The node had the disk, and as a spare it saves the next recruitment. A restart makes it light. |
| Recruit at once | Every restart of a voter would copy all the values to another node. Two leases is longer than a restart takes. |
| No recruitment, and a full spare | The target has nine machines, and would then have five for clients, or ten. A spare still works, and goes first. |
| Refuse seals | A light process under a voter's name may have that voter's log. It answers as any later process does, and turns full. |
| No spill in an outage | History's rule that memory and the bucket always meet would need an exception in every reader. A light node with no room falls behind, as a learner does. |
| Leave light nodes out of `cairn recover` | Their memory and their spill may have more than any voter that is left. |

The model found nothing, but shows why a node that the head names must start full: after three recruitments and a power cut, all the voters' nodes have `--light`.

A seed found that a recruit first appended all of its memory to its log, 930 entries in small windows, and so did not vote for 15 s. It now replaces the log from the flushed tip.

## Which values it keeps

| option | |
|---|---|
| Those of the ranges that have a `prev_kv` watcher, as in the prototype | Kubernetes' API server watches every prefix with `prev_kv`, so that is all 40 GB. It also needs a walk of the keys for each sweep, and a refill for each new range. |
| None | Simplest, but every event with `prev_kv` of a key that is not hot waits for a voter, even in a store that would fit. |
| **The new value of each change that had such a watcher, and what small reads fetch, oldest out first** | Bounded whatever is watched. It walks nothing and rewrites almost nothing: a marking that keeps no value is a generation. A watcher's first event for each key costs a round trip. |

## What trying it found

- **A change of the encryption key never ended.** A light node skipped `Prepare`, since it needs no spare segments, but that also writes the disk's key afresh. It now has its 32 MB of spares.
- **A small node could be recruited,** if its disk was twice the live data. It would then have set the cluster's quota at just that data. It must now be about as large as a voter.
- **A leader with no quorum waited two leases too.** One seed of 3,000 then took over a minute to mend: a hung request, the old lease, and that wait. It now waits one.
- **The cache was bounded in bytes alone.** With values of 300 bytes, 3 GB is ten million entries of its index, whatever the node's memory. It now bounds their number too.
- **A recruit that crashed threw its values away,** since the leader had dropped it before it was back, and fetched them all again 30 s later. A light node now keeps a large cache for four leases.
- **Two seeds of 4,000 more overran the 5 s that a lasting cut may cost,** with seven nodes, a slow bucket and a tiny backlog. Such plans do so as often without light nodes: 4 of 600, against 2 with. One is kept as a known issue.

## Measured

On nine machines of 8 cores and 24 GB, with 6,000,000 keys (40 GB) and 15,000 to 30,000 writes a second, in one run:

| | a voter | a light node |
|---|---|---|
| values on the disk | 21 GB | 2.0 GB, of at most 3 |
| values from peers; from the bucket | | 171,000; 0 to 3 |
| share of its processor time for those | 3%, answering | 1%, asking |

**Entries as summaries, with only the watched ranges' values, were not built.** Receiving the whole stream is 12% of a light node's processor time, or a third of a core, and the summaries would keep a part of that.
It would need subscriptions, a second form of the stream for each node, and a fetch before a new watcher's first event.

In a bulk load of 270 MB/s, one zone's nodes fell behind the leader's memory every few seconds, and restored in half a second each time. Their stream carried less than the other zone confirmed, so a longer log would only make that rarer.
