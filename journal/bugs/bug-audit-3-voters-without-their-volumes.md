# audit-3: Voters whose volumes had been moved answered reads with the past

**Found by** an independent check of the promises, with real processes. 13136ef0 has it too.

**How it showed.** The leader and a follower were cut off from the third voter and the bucket. Their volumes were taken by force, and given to new processes, which took over and confirmed a write.
The old two went on answering linearizable reads without it, and renewing a key lease that had expired. One moved volume and an empty node were enough.

**Cause.** Rules (c) and (f) take a process on a voter's disk for proof that the voter is dead. It could sync nothing, but its word still vouched for reads.

**Fix.** A disk lease (`protocol/disklease.go`). Each node writes to its lock's file every 400 ms, and vouches for reads only for 1.2 s from the start of a write that succeeded. That holds for the leader, for a follower that answers a probe, and for one that asks.
A new process on a voter's disk takes no part in (c) or (f) for 1.35 s. It need not wait if the file names the very lock that it holds, as after a kill.

**Turned down, and tried.**

- To vouch until a write fails misses an idle cluster, and leaves a window before the failure.
- To sync for each read needs no clock, but costs every read a sync.
- A lease of 3 s failed two stories of a power cut, whose limits are 2 and 3 s. One of 1.5 s just failed the second.
- At first the wire lacked the flag of an Ack. The story, the wire's test and the second script all showed that.

**Cost.** A small sync every 400 ms on each node. After a quorum has lost power, or its volumes have moved, the takeover waits until 1.35 s after the start, and rests on clocks' rates within 10%.
If the disks of too many voters fail, or take over a second to sync, reads are vouched for by the head, a quarter of a second later.
The fix had holes for [a moved directory](bug-touch-1-a-moved-directory-still-vouched.md) and [a full disk](bug-touch-5-a-full-disk-still-vouched.md), and stopped reads [with the line of succession open](bug-touch-2-failed-disks-kept-the-line-open.md) and [in an outage](bug-touch-3-disks-that-stop-reads-in-an-outage.md). Part of the last is still open.
A node of 13136ef0 neither keeps the lease nor waits for it, so all voters need the upgrade.

**Tests.** `TestVotersThatHaveLostTheirVolumesVouchForNoRead` and `TestNoTakeoverCountsADiskBeforeItsLeaseIsOver` in test/sim, with four planted mistakes, and the model in test/model/disklease. The scripts that first showed it pass.
