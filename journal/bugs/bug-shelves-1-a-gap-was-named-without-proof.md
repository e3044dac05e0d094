# shelves-1, shelves-2, shelves-3: A gap was named without proof

**Found by** an independent test of the fix for [unshown-N1](bug-unshown-N1-one-damaged-write-cost-an-outage.md). No release had it. A leader named a gap for a damaged file of its backlog, and the other nodes then deleted their sound copies. A watch got 96 of 400 events.

- shelves-1: a node with one flipped bit started 9 s before the others, reached its verdict alone, and acted on it after they had arrived.
- shelves-2: new connections to two running voters were refused for some seconds.
- shelves-3: the node with the only sound copy was away for 30 s. It lost its seat, and so was not waited for.

**Cause.** The verdict was a count of attempts that had found nothing. A failed call looked like a node without a copy, only present voters counted, and the count was kept.

**Fix.** The counts are gone. The upload that meets an unmended file searches for itself, and keeps no verdict.

1. It lists the nodes' records, and adds the voters and the nodes that it hears. A node is excused only if it has left without those entries and has no pass to come back as a guest.
2. It gathers the records from them, piece by piece, since their files need not end alike. If that gives all, it uploads them.
3. Otherwise it asks each whether it lacks the first entry that none gave. This is a new question, to which v0.5.0 answers nothing. Nor does a node that is restoring, cannot read its disk, or has the entry in its remains.
4. Only if all say so does it build the gap. Otherwise the upload fails, and the log names the nodes and what to do.

| for a node that stays away | |
|---|---|
| Give up after ten minutes | It loses writes that a disk still has, to spare others that are not lost: those are on a quorum of disks, as in any outage. |
| **Wait, as v0.5.0 did** | Chosen. An operator who knows that the node is gone deletes its record. |

**Tests.** `TestOnlyADenialFromEveryNodeProvesThatThereIsNoCopy` in package loan, and `TestALeaderWaitsForAnAbsentNodeThatHasTheOnlySoundBacklog` in test/recovery. `TestALeaderPassesOverADamagedFileOnlyOnceNoNodeCanHaveACopy` required a gap after 120 silent attempts. It now requires none after 1,000, that no verdict is kept, and that the right nodes are asked.

**Cost.** One more question between nodes, and no change of format. If a file is damaged on every node that answers, any other record holds up the bucket until an operator acts. So does a node that cannot end its restore without that file.
A gap still covers the leader's whole file, though the proof is of one entry, and other nodes may have sound files for the rest of it. The simulation names no gaps.
