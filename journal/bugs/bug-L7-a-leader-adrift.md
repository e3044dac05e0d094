# L7: a leader that was cut off from everything held its watches

**How it showed.** A leader that reached neither its followers nor the bucket held the watches that require a leader for about 13 s, and for longer with a longer lease. A follower that was cut off with it held them for ever.

**Cause.** The leader admitted it only once a put had been stuck for a third of the lease, and never told its followers.

**Fix.** A leader that has heard neither a quorum nor the bucket for a second reads the head. After three more seconds it says that there is no leader, and passes that on in each Append (`protocol/contact.go`).
Watches end three seconds later, as in any other case. No rule depends on it.

**What would not do.** Ending them whenever the quorum is lost, as etcd does: a leader with the bucket still confirms writes. Stepping down: in an outage nobody could lead again.

**Tests.** `TestALeaderThatIsCutOffFromEverythingAndItsFollowerSayThatThereIsNoLeader` failed before, and has a planted mistake. `TestALeaderThatReachesEitherItsFollowersOrTheBucketSaysThatItLeads` guards the other side.

**Cost.** A new flag in the peer protocol's version 5, and a read of the head each second at a leader that has no quorum and lands no put.

**Attacked.** By reading only. A leader that has no quorum, and whose bucket takes over 3 s to answer, can say needlessly that there is no leader.

**It took less than that.** If every request to the bucket took 1.5 s, a leader that lost its quorum said so for 3 to 9 s, and then went on. Its reads of the head began with the records,
and each waited for the one before. And one whose put was slow to be announced counted as ailing, which was enough.

**Second fix.** While it is in doubt, and has not seen the head for a second, a leader reads the head alone, each second (`glance`). It is adrift only once it has not seen the head for four.
`TestALeaderThatConfirmsWritesThroughASlowBucketSaysThatItLeads` failed before, and has a planted mistake. Over ten seeds it never said `no leader` at 2 s a request. At 3 s it did for 1.6 s at most,
and calls fail only after 3. The cost is one more read each second at such a leader. One that can read the head, but neither put nor read the records, now says that it leads.

**The second fix, attacked** with real processes. At 1.5, 2 and 3 s a request, a leader without a quorum kept a watch that requires a leader for all of 80 s. It ended the watch about 9 s after the bucket fell silent too.
