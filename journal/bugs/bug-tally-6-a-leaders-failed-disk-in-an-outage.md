# tally-6: in an outage, a leader whose disk failed stopped all writes

**Found by** an independent test of the core, with real processes. 13136ef0 has it too.

**How it shows.** There were three voters with `--succession always`, the bucket was out, and the leader's disk gave EIO. After `--backlog-bytes` more, every write was refused, though both followers were well.
Nothing is lost, and the refusals are true. The same fault on a follower stops no write.

**Cause.** The leader cannot spill, so nothing is excused from the backlog's limit. It kept the lead, since `reasonToGo` had no case for a failed or full disk.

**Fix.** A leader whose disk has failed, hung or filled steps down once its backlog is full, if the bucket is late and the line of succession is open (`heirWithRoom`).
A quorum of the other voters must have room, keep up, and answer a probe that says that the line is open. The old leader does not count, so the turn does not go round while all the disks fill.
Stepping down is always safe, and the model of succession already lets an heir begin at any time.

**Cost.** Such a failover uses a turn. The old leader then falls behind, like any follower without room, and serves no linearizable read, where before it did. Without `--succession` no other node can lead until the bucket is back, so the leader stays for the reads.

**Tests.** `TestWritesGoOnThoughTheLeadersDiskFailsInAnOutage` in test/sim failed before in all six cases. `TestTheTurnDoesNotGoRoundWhileAllTheDisksFill` and
`TestALeaderWhoseDiskFailsInAnOutageStaysIfItCanHaveNoHeir` keep the rule narrow, each with a planted mistake.
The first case, with real processes, now has all of its 250 writes confirmed, where the 140th was refused.
