# replication-B4: After a short pause early in an outage, two of three voters were no quorum

Found by an independent test of replication.

**How it showed.** A follower paused for 2 s, half a second into an outage, and caught up. When the other follower died, nobody served.

**Cause.** The leader took the bucket to be well until some request had failed. So it dropped the paused voter, in a put that failed. That change stayed in doubt, and commits needed both of the other two.

**Fix.** A leader with several voters begins a change only after a rehearsal: a put of the head, a put of its record and a read, side by side (`protocol/rehearsal.go`).
A handover already did that, and now shares the code. It only delays a change, which the model of changes allows at any time.

**What failed.** A rehearsal just after a takeover took a throttled winner past the reads that its story allows. The takeover has made the same requests, so for half a second it counts as one.

**Cost.** Each change of the voters takes two more puts and two or three reads, and begins about one put later. A clean stop takes that much longer.

**Tests.** `TestTwoVotersAreAQuorumThoughOnePausedEarlyInAnOutage` in test/sim. [`TestOutageSeeds`](../860-judging-service-in-an-outage.md) finds the bug by itself. Both catch it as a planted mistake.

**What no rule can fix.** The outage may begin during the very put that drops a voter. Leader A puts a head with voters A and C, and gets no answer. B returns, and C is cut off.
In one run the put was lost, and A and B may go on. In the other it landed, C alone reaches the bucket, and its one seal lets it take over. A and B see the same in both.
The second run stops them anyway, as does an outage that begins just after the change: the voters are then two.
