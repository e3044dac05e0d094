A review of the fixes in pages 165 to 190, by someone who wrote none of them, found four faults. 2027-01-05. Stands.

# Attacking the fixes

## A leader that was cut off, and whose head is put back

[Page 182](182-its-own-head-put-back.md) covers a paused leader. One whose network is down for a few seconds is as likely. In the simulation it
found its own head when the bucket came back, and answered a stale read, in the first seed.

| option | why not, or why |
|---|---|
| Read the records after each put that is made without a quorum | It leaves no gap, but the put has by then named a second branch, which `cairn recover` refuses to choose between. |
| Require a read from the last few seconds before each such put | With a bucket slower than that, the last node could never write. |
| **Treat 500 ms without voters or a landed put as a stall** | It uses the read that follows a stall, and one read ends it however slow that is. |

Only the last was built. The gap is now the first second of the cut, where it was the whole lease. [The guide](../docs/operate/recovery.md#what-cannot-be-noticed) says so.
With real processes we put the head back, and ended the outage, 0.5, 1, 1.5 and 2 s after the successor's first write. Before, the old leader confirmed a
used revision in all four. Now it halts in the last three, and still confirms one in the first.

## An old stall made a takeover three times as long

A follower that had once stalled for 500 ms read the records and then the head in its next takeover, however much later that came. It now makes
those reads when it wakes. These are the longest gaps in the writes after a leader is killed, in the simulation, with a bucket of 100 ms.

| | median | worst |
|---|---|---|
| no stall | 88 ms | 107 ms |
| after a stall, before | 286 ms | 359 ms |
| after a stall, now | 120 ms | 178 ms |

## A plan that had gone stale

`cairn recover` advises starting the nodes that have saved no log. If that was done while its question was on the screen, it went on without their logs.
And if a missing head was put back, used and lost again meanwhile, it dropped those writes with no warning, since one missing head looks like another.
It now lists the objects and the logs again before it writes, and refuses if they differ.

## A spare that is too small took the lease

With real processes, eight restarts of one or two voters left the spare of [page 185](185-a-spare-that-is-too-small.md) without a vote. A restart of all three
did not. The spare was the only node with a state, so it won, and the cluster answered `NOSPACE` with all three large nodes running. It now does not bid.
The price is that it serves no linearizable read while they are all away, which is how it would be with no spare.

## What held

Each was one or two runs with real processes.

- **Renewals** went through a follower with 600 KB/s for 1 MB/s of writes, while the leader was killed, paused or cut off, or that follower paused.
  About 1,400 leases expired, each at least 490 ms after the end of the last TTL that its holder was told.
- **A full key lease** refused `ignore_lease`, `ignore_value`, a move from another lease, a larger value and a nested transaction, also after a restart.
  Sixteen writers at once did not overfill it, and it was revoked at one revision.
- **Another cluster** took the three addresses one by one. No put or event crossed, through the proxy or the package, and both went on when their cluster returned.
- **A follower that restored** at 12 MB/s, under writes, deletions and leases and through the leader's death, was ready in 11 s with the same keys as the others.
- **A leader that ran for 50 ms between stalls** of 100 or 150 ms kept its lease for 30 s. The longest gap in the writes was 160 ms with voters, and 610 ms without.
- **Six replacements** of nodes, with the same names and new addresses, cost the proxy no write. **Half a body,** sent 360 times to a node and to a proxy, left no descriptor open.

We could not repeat the report's `ss -K`, which our kernel refuses. The deaf watches rest on the tests of [page 170](170-watches-that-went-deaf.md).

## Two tests that had grown weaker

The sweep's test spared `chunks/notes.txt`, which since [page 180](180-the-clusters-id-in-every-name.md) is outside the folder that the sweep lists.
The random test of rebuilding had come to write a record after every takeover. It again draws takeovers without one, and accepts a refusal only where a
saved log is the sole evidence of an epoch.
