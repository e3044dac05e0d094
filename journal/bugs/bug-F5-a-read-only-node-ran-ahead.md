# F5: A read-only node ran ahead of the cluster

**Found by** a tester of the core, with real processes and no fault.

**How it showed.** On one node, or three that had lost their quorum, a watcher at a `--read-only` node was told of a write. A linearizable read at the leader then lacked it, and called its revision future.
That happened after a fifth to a third of the watch's responses. No write was lost.

**Cause.** The node showed a head's tip as soon as it had read it. A leader that commits through the bucket does so only once that head has been [announced](bug-R1-a-head-that-is-put-back.md), and answers reads meanwhile.

**Fix.** A head says how many entries at its tip are `pending`. A read-only node shows that tip once a later head has none of them pending, or is released, or a lease has passed. By then the leader has committed them, or can commit nothing more.

**Turned down.** Having reads at the leader wait for every head in doubt would add two puts to each read without voters, and stop reads as soon as the bucket fails.

**Tests.** `TestALinearizableReadHasWhatAReadOnlyNodeHasShown` in test/e2e failed three times of three before. `TestAReadOnlyNodeShowsNoEntryBeforeItsLeaderDoes` in internal/node has the waits.
The simulation checks `pending` in every head, and catches a planted mistake.

**Cost.** The bucket's format is now 6. Without voters a read-only node is a second or two further behind, and up to a third of a lease for the last write before a rest. It takes a lease longer to start on a bucket whose leader died with entries pending.
With a quorum hardly any entry is pending. A snapshot from such a node is as far behind, so after a single node has crashed, wait a lease before you save one there.

**Attacked** at a30f388, with real processes. The first cases passed. On one, two and three nodes that were killed, stopped, paused, cut off and given a failing bucket, none of 3,411 linearizable reads
lacked what a read-only node had just shown, and each of those caught up. On a build without the fix, 31 of 76 did.

**Attacked again** at d587957, where followers are sent no `pending`. With one, two and three members under kills, pauses and partitions, none of 1,772 linearizable reads lacked what a read-only node had shown.

## A leader that could not commit what it had put

**Found** by reading the fix above, and then reproduced. The read-only node assumes that after a lease the leader has committed a head's tip or stopped serving. But a leader whose lease has lapsed commits nothing
and goes on answering reads, through its voters or through reads of the head. Once the simulation held each read to what a read-only node would show, seeds 69, 241, 447, 508 and 533 had stale reads.

**Fix.** A read that arrives over a lease after a head was first sent waits for that head's tip to commit. Only a later read of the head, which shows that the put has not landed, excuses it.

**Turned down.** If the read-only node waited for a later head however long that took, it would never show the last confirmed writes of a cluster that is down, nor start on its bucket.

**Tests.** `TestNoReadLacksWhatAReadOnlyNodeShowsOfAHeadThatIsNotAnnounced` in test/sim has both ways of vouching, and each failed before. It catches a planted mistake. `TestWithoutVotersReadsGoOnThoughAPutOfTheHeadIsRefused`
keeps the rule narrow. The 50,000 seeds from 7,300,000 pass. The case was not run with real processes.

**Cost.** Linearizable reads stop after a lease if the bucket fails just as a head is put with entries that the voters then fail to sync within that lease, or, without voters, if heads land and the leader's record does not.
They go on when the bucket is back. The leader cannot know whether there is a read-only node, so this holds without one too. `cairn status` does not show it.

**Attacked** at 918516e and dad9ca1, with real processes, for both ways of vouching. At 785a99f, 168 of 225 linearizable reads lacked what a read-only node had just shown. Now none did: they waited, and went on with the bucket.

Without voters that cost is the usual case, since under load a head is nearly always waiting for its record. When the bucket refused puts and served reads, a leader without voters that was taking writes stopped its reads after a lease,
in six runs of seven. At 785a99f it did in none of seven, and an idle one still does not. A slow bucket does the same: on one node reads paused for 1 s at 8 s a put, for 7 s at 11 s, and throughout at 16 s. Up to 6 s nothing changed.
A second reader found that the simulation's check of reads had only become stricter.

**Still open** as the cost above. Without voters it is [F101](bug-F101-no-reads-while-a-head-waits-for-its-record.md). With them, reads stay stopped after the disks are back, until the bucket is.
`TestReadsGoOnWithoutTheBucketThoughTheVotersWereLateToSyncTheLastHead` in test/sim is marked.

**Looked at again.** What is left of F5 has two runs that look alike to the leader: one with a read-only node that shows the last head's entries, and one without. A read that lacks them is stale in the first.
To show them is to commit after the lease, which `--outage-lease 0` forbids. Nothing was built.
