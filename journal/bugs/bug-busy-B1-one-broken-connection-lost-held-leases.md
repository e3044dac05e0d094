# busy-B1: one broken connection lost leases that were being renewed

**Found by** an independent test of a busy cluster, on 7e9f140d. v0.4.0 has it too.

**How it showed.** The leader's connection to a learner that gets its entries by a relay broke, and was made again at once. Renewals and reads at that learner then waited 3 s, which ended leases of 3 s.

**Cause.** Renewals and all replies travel on the stream that the leader dials, and are dropped while there is none. A node sends its requests again when its link changes. That happened at the break, but the relay gave the learner its leader back before the stream was there, so the copies were dropped too.

**Fix.** The first message on a new stream from the leader, which is its record, counts as a new link.
The first attempt counted the stream as it was accepted. The finder's script then lost no lease, but one read in 35 breaks still took 3.2 s, probably because its copy reached the leader before that had taken the stream into use. The transport's heartbeat is no signal, since it comes on the other stream.

**Test.** `TestARelayedLearnersReadOutlastsABreakInTheLeadersStream` failed before, and catches a planted mistake.

**Cost.** A follower sends its waiting requests once more whenever the leader connects.

The lasting form, in which that stream stays down, is [replication-R1](bug-replication-R1-reads-hang-behind-a-relay.md).
