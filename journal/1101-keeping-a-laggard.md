# The log waits for a laggard, and the writes do not

The log is no longer kept for a full node that would restore sooner: see [1500](1500-a-follower-that-is-behind-gains.md).

Decision: the leader and the relays keep the entries that a slow follower lacks, up to the backlog's size in real bytes. Nothing paces the writers for it. 2027-01-10.

## The problem

The log in memory was 512 MiB, counted in plain values with the values that they replaced. At the target that is little over a second, in a sixth as much real memory.
A node that was slow for longer restored from the bucket, which sent its watchers there too, and often fell out again at once: [1082](1082-the-target-on-nine-machines.md).

## The options

| | |
|---|---|
| Count `--recent-bytes` as stored | Every node would hold five times the memory all the time, for a need that is rare. And the history counts the same records for readers that unpack them. |
| **Keep more only while somebody lacks it** | The backlog's share is set aside already, and is the end of the same log. By arithmetic it holds about 14 s of the target. |
| Have only the leader keep it | The laggard's catching up would then go over the busiest link. So each Append tells the voters and inlets from where to keep. |
| Pace the heaviest writers by the slowest node | One bad machine would then slow the whole cluster, and no single failure may cost the others half a second. A pace that is bounded enough to be harmless gains nothing on a link that stays too slow. |
| **Send a slow light node less** | [1102](1102-only-the-values-that-it-watches.md). |

A full node whose link stays too slow still restores again and again, though every 14 s or more and not every two. That is left as a known issue.

## A wrong guess

At first a follower counted only once it was 100 ms behind. A node with 16 MiB of recent records and a quick bucket can flush and trim within that time. Now the leader always keeps what any follower lacks, and the 100 ms only decide when it tells the others.

The log was first kept for 12 s of silence. On nine machines a zone that was cut off for that long lost its place with 225,000 entries, which would have fitted. It is now 30 s, which was not tried there.
A new leader keeps nothing for a node that it has yet to hear from, so a cut that also takes the leader still ends in a restore.
