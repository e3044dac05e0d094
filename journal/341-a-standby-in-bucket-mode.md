*From a branch that never landed. Not ported.*

# A standby in bucket mode

Decision: a head without voters names one follower that must confirm the leader's reads, and whose own seal therefore closes the epoch. 2027-01-05. Stands.

## The problem

Five nodes need three for a quorum. Once they have shrunk to two there are no voters, and a successor had to wait for 1.1 leases. The death of the leader then
stopped writes for 17 s, even if it was killed and its address refused connections.

That wait protects only reads. A write in bucket mode is confirmed by a conditional put, which fails once the head has moved.

## The options

| option | gap | why not, or why |
|---|---|---|
| Shrink the quorum to two | as with two voters | The operator asked that three disks or the bucket hold each write. This weakens that without being asked. |
| A short lease in bucket mode, such as 3 s | 3.3 s and the takeover | Uploads need the lease, so puts of 2 s would stop all writes. An idle cluster would put the head five times as often. |
| A second, shorter lease for reads | the same | It has the same cost when idle, does not help with a killed leader, and leans harder on clocks. |
| Confirm every read by the head | as with two voters | Each read at the leader would take a request to the bucket. |
| Voters that are too few for a quorum | as with two voters | Every rule that asks whether there are voters would have a third case, and a restart of both would need both disks. |
| **A standby** | as with two voters | It adds one field to the head and one condition to a read. |

A linearizable read at the leader now takes a round trip to the standby, as it does with voters. If the standby dies, reads go by the head until the next put has dropped it.
If the bucket is down as well they stop, where they used to last for the rest of the lease.

## Why it is safe

Let the standby S take over. It seals the epoch, and then lands a put on top of a head H that names it.

- **Writes.** H has no voters, so the empty set was in force from before H was sent. The old leader has since committed only what a head of its own names,
  and those heads end with H. All that it committed earlier was flushed by H. So the bucket has every confirmed write, as under rule (d).
- **Reads.** Take a read that begins after S's put has landed. The old leader sent H, and no later put of its own can land. So until it steps down, H is either its newest head or its put in doubt,
  and S is in force. S has sealed, so it neither answers a probe nor forwards a read. The head shows a later epoch. Nothing confirms the read.
- **Other candidates** still use rule (d), which needs the leader's reads to end with its lease. They do, because the standby is a further condition and not a substitute.
- **A restarted standby** is another incarnation, and closes nothing. The new holder's head names no standby.
- **Uploads and deletes** by a deposed leader whose lease still runs are no different from those after rule (a). A stall is cleared only as a read is confirmed, so it needs the standby too.
  A leader that does not hear its standby, and lands no put, is isolated, and so looks for a rolled-back head.

No clock enters the argument. Two mutants test it: one reads without the standby, and one ignores a standby whose put is in doubt.

A standby is named only by a put that was due anyway, so an idle cluster may be without one for five seconds. It takes over by [the rule for two voters](340-the-last-two-nodes.md).
Any other follower still waits for the lease.

## A second look

A review by someone who had not written the rule tried to get a stale read, or an upload from a deposed leader, and got neither. All its runs were in the simulation.

- **New scenarios, each with a mutant.** A leader and another follower are cut off while a put that names that follower is in doubt. A leader wakes from a pause with most of its lease left. A standby restarts.
- **Random runs.** We ran 4,000 seeds with only the plans that often have a standby, and none failed. With the standby left out of reads, the ordinary seeds find a stale read by seed 379.
  So the checks of reads do cover the case that `checkLeaseOver` leaves to them.
- **Partitions.** We cut the leader off with a minority in 28 ways, with three to seven nodes and 0, 2, 3 or 5 replicas. The majority served within 12 s each time, after at most two takeovers.

One thing broke. A leader whose standby was named only in a put in doubt did not count that standby when it asked whether it was cut off. It answered no read, but it could be replaced and
still tell its clients that it led, until its lease ended. It now counts every standby in force. By the code, a change of the voters that is in doubt leaves the same gap, which we have not closed.

One limit remains. An idle leader that has lost its quorum reads the nodes' records before it reads the head. With a bucket that takes a second for each request, that is too slow, and the leader
ends the watches that require one although it still leads. At 700 ms it did not.
