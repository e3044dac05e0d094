# known-N14, known-N15: A disk that is trusted and put back loses its last writes

**Open.** **Found by** a reading of the limits of a single node and of `--trust-disks`, and shown in the simulation.

**How it shows.** The volume of an only voter, or of one node of a majority with `--trust-disks`, is put back to a snapshot. The cluster goes on without the writes since, and uses their revisions again.

**The two runs.** In one the machines lose power as the snapshot is taken. In the other they go on, confirm writes that reach no bucket, and lose power later. The disks that answer and the bucket are the same in both.
To go on in the first is what these settings are for. Where the bucket has heard of a later write, the only voter does refuse.

**A second reader** tried to tell the two runs apart, and did not refute this.

**A third reading** found that they are alike only if no chunk has been uploaded since. One that the head did not name yet was passed over, and its writes were lost too.
A winner that has just started [now inherits it](bug-known-N13-a-rollback-with-the-records.md#chunks-of-the-heads-own-leader). For the writes that are in no chunk, the argument stands.

**Weighed, and not built.** A single node could jump to a random revision after each unclean reboot. That saves no write, but a watcher would list again and not miss the loss. It would also compact all history at every power cut.

**Tests.** `TestTheOnlyVoterLosesNothingIfItsVolumeIsPutBackToASnapshot` and `TestATrustedDiskThatIsPutBackLosesNothing` in test/sim are marked.

## Tried again

Whatever tells a snapshot from a power cut must be written, at each confirmation, to a place that is not put back. The bucket is such a place, and so is a further node. To wait for either is what `--confirm-from-disk` and `--trust-disks` turn off,
and without those flags Cairn does wait. A node with no flags at all has its bucket on the same volume, and no other place. A counter in a TPM takes tens of milliseconds, and few machines offer one.

## Why no program can notice

**The claim.** If a volume is put back to a snapshot, and the writes since have reached no other place that answers, no program that keeps promise 105 or 107 (N14), or promise 118 (N15), avoids the loss.

[N13](bug-known-N13-a-rollback-with-the-records.md#why-no-program-can-notice) says what a process can see. Here it is a new process on a machine that has booted again, so it has no memory.
A snapshot holds what a power cut at that instant could have left.

**N14.** The only voter takes no part in the bucket from time 0 to T: either the bucket is on its volume, or none of its requests arrives, for less than a lease.

1. The machine loses power at time 0, and boots at T.
2. A snapshot is taken at time 0. The node confirms a write W from its disk, as those settings promise. The machine loses power, the volume is put back, and the machine boots at T.

At T the disk, the bucket and the clocks are the same in both runs. In run 1 the node must go on without an operator, since a power cut is all that has happened. So in run 2 it goes on too, without W.

**N15.** A leads, and B and C vote, all with `--trust-disks`. C loses power at time 0, and from then until T no request reaches the bucket. A never comes back.

1. A and B lose power at time 0 too. B and C boot at T.
2. A snapshot of B's volume is taken at time 0. A and B confirm a write W, as promise 34 requires, and lose power. B's volume is put back, and B and C boot at T.

At T the disks of B and C, the bucket and the clocks are the same in both runs. In run 1 a majority has returned from a crash with its disks, so by promise 118 it must go on. So in run 2 it goes on too, without W.

A client that remembers W's revision could tell the node, but run 2 need have no such client.

**What the operator must avoid.** Never start a single node, or a node with `--trust-disks`, on a volume that was put back to a snapshot or cloned from one.
Give a node of a cluster an empty directory instead. For a single node, use `cairn restore` or `cairn recover`, which say what is lost and use no revision twice.

## Second reading

**The proof stands.** To note each start in the bucket does not help, since no start lies between the snapshot and the write. To note each write there is the mode without `--confirm-from-disk`.
