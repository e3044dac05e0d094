# tally-6: in an outage, a leader whose disk fails stops all writes (open)

**Found by** an independent test of the core, with real processes. 13136ef0 has it too.

**How it shows.** There were three voters with `--succession always`, the bucket was out, and the leader's disk gave EIO. After `--backlog-bytes` more, every write was refused, though both followers were well.
Nothing is lost, and the refusals are true. The same fault on a follower stops no write.

**Cause.** The leader cannot spill, so nothing is excused from the backlog's limit. It keeps the lead, since `reasonToGo` has no case for a failed or full disk while the line of succession is open.

**Left to try.** No fix was tried. Such a leader could pass its turn to an heir whose disk has room. That changes the protocol, and the turn must not go round for ever when all the disks are full.

**Test.** `TestWritesGoOnThoughTheLeadersDiskFailsInAnOutage` in test/sim is marked. The same story passes with a follower's disk.
