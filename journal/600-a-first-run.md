# 600. A first run, and a node that is its own quorum

Decision: With no `--bucket`, a node keeps its bucket in its data directory. With that, or with `--confirm-from-disk`, a node that is alone is the only voter. 2027-01-08. Stands.

## The problem

`cairn serve` with no flags was an error. A single node confirmed each write through the bucket, which took 100 to 600 ms and cost $180 a month at five writes a second, and after a crash it waited 16.5 s.

[An earlier design](335-a-node-that-is-its-own-quorum.md) solved the speed and never landed. Its three wrong answers, and its proof, carry over: reads that rest on nothing, a takeover that trusts any copy of the disk, and one that deposes a live leader.

## Options

| question | option | verdict |
|---|---|---|
| Is a protocol change needed? | Bucket mode on `file://` | No change, but a write is two puts in a row, of two syncs each, and the takeover's log showed 2 to 6 ms for one such put. It does nothing for a remote bucket. Not built. |
| How is it asked for? | `--replicas 1`, as before | It would weaken what those users are promised. |
| | A sixth setting of the cluster | A change of the wire, and learners beside an only voter, whose cases were the larger part of the earlier design. |
| | **A node's flag that counts only while it is alone** | All nodes agree, since there is one. A second node sends the cluster to bucket mode, so growing needs no step of its own. |
| Is the old process gone? | The lock's identity, in the head | Kept, but only a holder with the flag writes it. So a default node still waits, and a clone of its machine cannot replace it. |
| | **Where the bucket is inside the directory: the disk remembers the holder** | A copy of the directory has its own bucket, so whoever ran on this disk against this bucket held this lock. It needs no boot id, so a power cut costs no wait, and it survives a restore from a backup. |
| A damaged log | Empty it, as a node with peers does | It is the only copy of the last writes. The node exits instead. |
| The name | The host's | It changes with each container, and a second name holds up settings and compaction. It is `default`, as in etcd. |
| A forgotten `--bucket` | | It used to be an error, and now makes a cluster. So an empty value, a flag that only a larger cluster has, and a directory of another cluster are all refused. One case is left: an empty directory and no such flag, which looks exactly like a first run. |

## The bill

Five puts of 400 bytes a second, counted by the emulator for five minutes after the first, at $5 a million puts and listings and $0.40 a million gets:

| | puts | listings | gets | a month |
|---|---|---|---|---|
| `--replicas 1` | 4,023 | 42 | 359 | $179 |
| `--confirm-from-disk --flush-interval 1s` | 542 | 40 | 103 | $25.90 |
| 3 s | 211 | 41 | 91 | $11.40 |
| **4 s** | 158 | 40 | 89 | **$9.00** |
| 4 s, and a retention of a minute, so that it also compacts | 161 | 52 | 168 | $9.90 |

We had hoped to lose only a second and pay under $10. That cannot be: one put a second is $13. So the default is 4 s, and the guide gives both prices.
A chunk inside the head would bring 2 s within reach. We did not build that, since inline chunks are folded out at once while there are voters.

## Speed

`bench calls --nodes 1 --ways direct --calls put,get --duration 1s`, on a machine with a load average of 50, so only the ratios mean much. A wrapper dropped `--bucket` for the first two.

| | put alone, ms | etcd's | puts a second | etcd's |
|---|---|---|---|---|
| no bucket | 0.61 | 1.20 | 30,800 | 13,200 |
| no bucket | 0.51 | 0.63 | 61,700 | 34,000 |
| the emulator, `--confirm-from-disk` | 1.37 | 1.61 | 18,800 | 11,000 |

Those runs had a log that synced a small batch once. That was then taken out, and three runs with no bucket, at a load average of 85, gave:

| put alone, ms | etcd's | puts a second | etcd's |
|---|---|---|---|
| 2.14 | 2.42 | 17,100 | 13,100 |
| 1.05 | 1.28 | 28,800 | 14,000 |
| 1.05 | 1.10 | 26,000 | 14,000 |

From `exec` to the first confirmed put of an empty store: 105 ms at first, 102 to 104 ms after `kill -9`, and 126 ms after a clean stop. With 229,000 keys of 300 bytes, killed under load, it was 474 ms.

## Power cuts

A node with no flags ran on ext4 on a loop device, under 32 writers. Fifteen times, at a random moment, it was killed and the file system shut down without writing anything back, as `test/power-cuts` does.
None of 72,867 confirmed writes was lost, and it answered again within 0.5 s each time. That was run once, by hand, and no test repeats it. The simulation passed 3,000 seeds of `TestAloneSeeds`.

## Wrong guesses

- "Alone" first meant that the leader had no peers. But a peer's last word, that it has left, can be lost, and nothing then makes the leader read its record. A peer that said it was leaving and has fallen silent now counts as gone.
- We expected `cairn recover` to go on from a copy of the disk without `--give-up`. It rightly asks, since the original may have more.
