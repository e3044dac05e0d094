# K1, in part: one seal before an outage deposed a leader that had a quorum

**Found by** a chance failure of `TestWithoutTheBucketWritesStopWhenTheLeaseLapsesAndReadsGoOn`, with real processes.

**How it showed.** Every link between the nodes paused for 0.6 s, and then the bucket failed. One follower had sealed the epoch for the other, which heard the leader again and made no bid.
The leader gave way, and no node answered a linearizable read.

**Causes.**

1. Links do not all come back in the same instant. Followers that heard each other first took the network's silence for the leader's.
2. A leader that met a seal stayed only if it had an outage lease, already knew that its puts failed, and had landed none since the seal. Any later stall of the other follower deposed it too. So the default settings had this bug as well.

**Fix.**

1. A node that has heard nobody gives the leader its timeout again, up to half a second, from when it hears the first peer (`noteAlive`).
2. The leader gives way only after [a rehearsal](bug-replication-B4-a-pause-early-in-an-outage.md) (`protocol/seal.go`). It needs none if the seals leave it no quorum, an heir can follow, or its read lease is over.
   A sealed node now says whether it reaches the bucket, as a follower does. Otherwise a leader that can confirm nothing would keep out the only node that could. Older builds ignore that flag.

Both only delay a takeover, which the models allow at any time.

**Cost.** A follower that has sealed in vain is back one rehearsal later. If the leader is silent and the other follower was too, the takeover begins 200 ms later.
A leader that has met one seal, and then loses both the bucket and its other follower, gives way when its lease ends, and no longer at once.

**Tests.** `TestOneSealJustBeforeAnOutageDoesNotDeposeALeader` in test/sim failed before in all eight cases. `TestNobodySealsWhenAllLinksPauseThoughTheLeadersComeBackLast` and
`TestALeaderThatTakesNoWritesGivesWayToASealerThatAloneReachesTheBucket` each catch a planted mistake.

With real processes, all links paused for 0.6 s, and the leader's for 0.1 s more. That deposed the leader eight times of eight before, and now in none.
With one follower sealed and `--outage-lease 0`, the other two answered no read before, and now both do. Writes went on within 4 s of the bucket's return, also where it returned for the sealer alone.

**What is left.** The follower that has sealed serves nothing until the bucket is back. If both have sealed, that is [K1](bug-K1-a-hiccup-in-an-outage.md). We worked through two designs, and built neither.

- A candidate that has dropped its attempt, and never sealed, could release the seals that it was given. But a candidate that is put back with its memory could then use a report that is no longer final, and lose a write.
- A sealed leader could answer a read once a quorum, and every process to which any of them has reported, has said since the read began that it knows of no later epoch. That needs no promise from a bidder, and would end
  [F96](bug-F96-only-the-head-cannot-be-put.md) too. But sealed nodes would need a second way to follow and to ask, and writes would still stop. [F5](bug-F5-a-read-only-node-ran-ahead.md) and F101 are of another kind: that leader keeps its place, and lacks the right to show its last entries.
