# K1, R5, P2: a hiccup while the bucket is down

**How it showed.** With the bucket down, one stall of the leader, or one reset of its streams, ended all linearizable reads and new watches on three
healthy nodes until the bucket was back. Writes stopped before the lease did. The stories of full disks and of outages failed by chance.

**Cause.** The followers sealed the epoch without knowing whether a successor could be had, and a seal cannot be undone.

**Fix.** Nobody asks for seals unless a put of its own record, sent since the leader became late, has just landed (`protocol/trial.go`).
A put of the record that hangs is repeated after three seconds. Two smaller causes went with it:

- A change of voters that no put names yet counted for reads. If full disks made the leader set out to do without voters, reads stopped with the lease.
- A leader kept the petition of a process that had since restarted, and could not read the newer record. This was found by reading, and has no test.

**What would not do.** A read of the head misses a bucket that refuses only puts, and is now a planted mistake. The leader's word that it ails comes
five seconds into an outage at the earliest. A broken stream is no sign of death, since a reset looks the same. A refused connection is.

**Tests.** `TestALeaderThatCannotBeReplacedIsNotDeposed` and `TestWithoutTheBucketReadsGoOnThoughTheLogHasFilledTheDisks`, in `test/sim`.
The original reproductions pass, in the simulation and with real processes. `winUnawares` now spares the puts of records, or its scene would not arise.
The story of a record that is overwritten late also runs with a learner, because a voter's trial now mends the record too.

**Cost.** A put of the record when the leader is 83 ms late, at most two a second. These are the simulation's median gaps in the writes:

| the leader | before | after |
|---|---|---|
| is killed (no trial is made) | 88 ms | 102 ms |
| goes silent, and a put takes 100 ms | 345 ms | 367 ms |
| goes silent, and a put takes 2 s | 2.4 s | 3.6 s |

A killed leader behind something that accepts connections for it costs one put more.

**What is left.** Reads wait for the bucket if the leader dies or its address refuses connections, or if the bucket fails between a trial and the bid.

The trial's delay hid two planted mistakes. So the story of a relay that fails now also requires that the learners keep their leader, and that of a voter
with a long timeout is told once more with a slow leader.

**Attacked.** By reading, for a stale read now that only a change of voters that is in doubt counts for reads, and for a trial that blocks a takeover for good: neither was found. The stories of an old petition,
an old request for a seal and a minority with the votes held with 60 seeds in place of 10. The stories that this fix changed are as strict as before, and every planted mistake is still caught.
`TestARenewalIsAnsweredByTheReplyToItsFirstCopy` had a delay that varied so much that its follower kept losing the leader. The delay is now steady, and the story requires that the leader is kept, and an answer in 7.5 s in place of 12.

**Still open.** `TestReadsGoOnThoughTheBucketFailsInTheMiddleOfATakeoverFromALeaderThatStalled` shows a bucket that fails between the trial and the bid, and is marked as expected to fail.
A later trial would only narrow that window, since the seal must come before the bid. A firewall that rejects connections has the same effect, and has no test of its own.

We worked through letting the sealed voters vouch for reads, and did not build it. A bid that is in doubt may have landed, and its winner can commit through the bucket with no voter's help.
So every node that has had a report would first have to promise not to serve, and to keep that through a later win. That risks a stale read to cure a stall.

**K1's two runs look alike.** Voters B and C have sealed the epoch, B's bid gets no answer, and then A and C lose the bucket and B. In one run the bid was lost. In the other it landed, and B confirms writes through the bucket.
A read at A or C would be stale in the second. If B is still heard it could promise not to serve, but that needs the new message above. [A rehearsal](bug-replication-B4-a-pause-early-in-an-outage.md) adds nothing here, since the trial is one.

**Since then,** [a caretaker](../1040-a-caretaker-for-reads.md) answers the reads, and the test has lost its mark. Writes still wait for the bucket.
