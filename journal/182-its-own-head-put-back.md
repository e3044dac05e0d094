After a stall or a lapse of its lease, a process reads the nodes' records before it trusts the head. 2027-01-05. Stands, and [page 195](195-attacking-the-fixes.md) extends it to a leader that is cut off.

# A paused leader whose own head is put back

## The problem

Pause a leader, let another take over, put back the last head that the first one knew, and wake it. It checks the head against its own
memory, and finds nothing wrong. Its followers have halted, so it goes on through the bucket. At e9d9fb2,
`go test ./test/recovery -run PausedLeader` says "it confirmed revision 3, and its successor had confirmed 3". In the simulation the first
wrong answer is a stale read, since a read of the head vouches for a leader.

## The options

| option | result |
|---|---|
| Halted nodes refuse an earlier leader, and so tell it of the later epoch | Not enough. They may be dead or out of reach, and a node that restarts on such a head exits |
| **After a stall or a lapse, read the records and then the head** | Chosen. A successor writes its record as it begins to lead, and every node does as it halts. The check against those marks was there already |
| Read the records before every confirmation through the bucket | Not built. It would cover a leader that was only cut off, but add a read to every write made without a quorum |

The second costs a round trip to the bucket, or two if there is a node that the process has not heard of. A leader whose voters answer after
a stall does not wait for it. A follower that has stalled for 500 ms, and has not read the head since, pays it once in its next takeover.

We kept the first as well, for three lines. A leader that was cut off has neither stalled nor lost its lease, so only its peers can warn it.

The simulation has a story for each, `TestAPausedLeaderDoesNotGoOnFromTheHeadThatItLastKnew` and `TestHaltedNodesDeposeALeaderThatWasCutOff`,
and a planted mistake that each story catches. [The guide](../docs/operate/recovery.md#what-cannot-be-noticed) lists what is still not covered.

## A wrong guess

Our first story with real processes passed without any fix. We had paused the leader and left its sockets open, and it could wake to
its successor's messages. The stories now cut it off from its peers too.
