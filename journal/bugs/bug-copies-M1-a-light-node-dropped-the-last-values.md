# copies-M1: A full node's disk that was started with --light lost the last copy of a value

**Found by** reading, and shown by an independent test of last copies. The cluster had moved to empty disks, and a value had rotted in the bucket. The old disk had the only sound copy. Its node joined with `--light`, named the damage in `/readyz`, deleted its values a minute later, and exited with 0.

**Cause.** A light process took whatever it found on its disk for its own cache. Only a timer protected it. No other node asked a light one for a value, and a light node skipped every check as it stopped.

**Fix.** A light process that starts on a full one's disk has *inherited* it (internal/node/inherited.go). Until it has read the whole present state from the bucket, without damage:

- its sweeps keep every live value, and it keeps the checkpoint;
- it stops as a full node does, so it exits with 0 only with proof of another copy.

While a node knows of damage, it also asks the light nodes for values, after all others. So the voters get the value and the leader's snapshot mends the bucket. That also uses what an ordinary light node happens to have cached.
A full process [marks its disk](bug-seams-5-an-upgraded-light-node-downloaded-the-store.md), even if it has no room for a checkpoint, and the light one removes the mark with the proof.

**Weighed.**

- To keep the values only while damage is *known*: rot can take a day to find, and the grace was a minute.
- To take another node's word that it has everything: it may have the keys only in memory, which is [copies-M2](bug-copies-M2-a-light-node-dropped-the-last-checkpoint.md).
- To refuse `--light` on such a disk, or to start as a full node: a light node that was recruited is promised to be light again after a restart.
- To sweep nothing until the proof: the cache would grow for as long as an outage lasts. A first version swept by the oldest marking while it kept the live values, and its garbage grew too. It now makes a fresh marking.

**Cost.** One download of the store when a disk goes from full to light. Its checkpoint stays for four leases and that download, where it went at once. Such a node stops more slowly meanwhile.

**Tests.** `TestAFullNodesDiskThatIsStartedLightKeepsItsLastCopiesUntilTheBucketIsMended` and `TestALightNodeDoesNotExitCleanlyWithTheOnlyCheckpoint` in test/faults. `TestALightNodeLosesNoLiveValueOfACacheWhileThatIsInherited` replaces `TestANodeThatRestartsLightKeepsItsFullCacheUntilItMayHaveBeenRecruited`, which expected the deletion by the timer.
