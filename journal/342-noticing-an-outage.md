*From a branch that never landed. How an outage is noticed today is in [461](461-the-backlog-on-the-disk.md).*

# Noticing a cut, and an outage of the bucket

Decision: a leader that neither its followers nor the head have confirmed for 3 s tells its clients that there is no leader, and the status page reads the head itself. 2027-01-05. Stands.

## A leader that is cut off from everything

It held the watches that require a leader for 12 to 13 s. It said that it had lost the bucket only when a put had been stuck for a third of the lease, and the node then waited 3 s more.
With a lease of an hour it would have taken over twenty minutes. A follower that was cut off together with it never ended them at all.

| option | why not, or why |
|---|---|
| End them whenever the quorum is lost, as etcd does | A leader with the bucket still confirms writes. Kubernetes answers the error by listing everything again. |
| Step down | In an outage nobody could lead again, even once the followers were back. |
| Put the head to test the bucket | That would race with the majority's takeover. |
| **Read the head while too few followers are heard** | It is the evidence that a linearizable read would need. It also tells an idle leader of its successor. |

The leader passes the verdict to its followers in a flag of each Append. Time in which it was stalled does not count, so a leader that wakes has time to hear its followers.
Nothing in the protocol depends on the verdict.

## The status page

It said "healthy" until the lease had lapsed, which took 12 to 15 s. An idle leader sends the bucket nothing for five seconds, so it cannot know much sooner by itself.
The node that serves the page therefore reads the head, at most once a second and only while somebody is looking. A bucket may refuse only writes, so the leader also reports its failing puts.

## "Reads and watches go on"

We tried each kind of read and watch in an outage past the lease. [The guarantees](../docs/guide/guarantees.md) now have the table, and a test holds them to it.

- `LeaseTimeToLive` hung. It asks the leader for its clock, which was treated as a renewal. It is now handled as a read.
- A read that needs the bucket was said to fail with `Unavailable`. It does, but a silent bucket takes minutes to give up on, and etcd's Go client then tries again. We left that, since
  a limit would also end reads over a slow link.
- One watch that needs a lost previous value holds up its whole stream. We left that too. It takes a disk that has lost values during the outage.

## An older fault that came to light

A seed of the simulation found a leader that stepped down in an outage, after a pause, and so stopped all linearizable reads. It had kept three nodes' requests to step down from much earlier in its
epoch. Two of those nodes had since restarted, and only the process that made a request could withdraw it. An acknowledgement from another process of that node now does so too.
