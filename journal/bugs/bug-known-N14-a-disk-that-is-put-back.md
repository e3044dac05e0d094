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
