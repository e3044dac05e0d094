# 860: Judging service in an outage

Decision: seeds of their own require service while the bucket is out. 2027-01-09. Stands.

**The problem.** The seeds asked for service only after their faults had ended. So millions of them passed over stalls that independent tests found in an hour, such as [B4](bugs/bug-replication-B4-a-pause-early-in-an-outage.md).

**Turned down.** A judge inside the ordinary seeds would have to excuse each stall that is allowed: a takeover in doubt, a lost quorum, full disks. It could tell those only from the nodes' own state,
and would then have excused B4 too.

**Chosen.** `TestOutageSeeds` begins its outage on a healthy cluster, idle or busy, and strikes only so that a quorum of the head's voters stays. After each fault, every connected node must confirm a write and answer a read.
In some runs a change of `--replicas` falls due meanwhile. With `--succession` the line must open, and the leader is struck too.

**What it found.** With B4 planted, one of the first ten seeds fails. On the mended code, 2 of the first 1,500 failed. One was [a second form of N26](bugs/bug-known-N26-the-line-stays-shut.md).
The other, and 5 of 3,400 later seeds, had limits so small that each spilled chunk held about one write. A node then caught up, restored or drained steadily, but missed a limit of time.
We first gave all these seeds larger chunks and smaller values. A second reader found that less strict, and it was undone.
So about one fresh seed in a thousand still fails on time: by [outage-2](bugs/bug-outage-2-catching-up-one-chunk-at-a-time.md), or by a restore of hundreds of such chunks.

**Not covered.** Restarts, faults of disks, an outage of reads alone, the end of the outage lease, and two faults at one instant. Stories have those.
