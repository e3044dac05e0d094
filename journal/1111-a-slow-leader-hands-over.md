# A slow leader hands over

Decision: a leader that gets much less of the processor time that it asks for than another voter does hands over to it. 2027-01-10.

## The problem

In [1083](1083-where-the-time-goes.md) the leader's host withheld 44% of its time, while the other voters were 85% idle. It answered, so nothing replaced it, and every write waited for it.

Its syncs took 10 ms against 0.8, but those were not the cause. A commit counts any quorum, so two followers commit without the leader's disk. A story in the simulation now shows that, with that disk hanging.

## The options

| a leader is slow if | |
|---|---|
| its writes or its line are slow | An overload does that to any leader, so the lease would go round. |
| its syncs, or a timer, are later than the followers' | Both wait for Go's scheduler, which is busier on whoever leads. On nine machines a sound leader's syncs took 3 to 4 ms against 1. |
| it loses a race with a fixed piece of work | That notices a slower processor too. But a short race fits between the gaps that a host or a cgroup leaves, and a long one costs what the leader lacks. |
| **it gets less of the time that it asks for** | Chosen. The kernel counts how long each thread has waited to run, and how much the host has stolen. Neither depends on the role. It works only on Linux. |

The followers could have said so in each acknowledgement. But a starved leader can ask, so a sound cluster sends nothing, an idle one reads nothing, and the protocol is unchanged.

## Why it does not flap

- An overload withholds nothing. And a voter must be able to have half as many cores again as the leader gets, so equal cgroup limits and smaller machines do not count.
- Processes with the same boot, affinity and cgroups are never quicker than each other. Chance differences on one crowded machine therefore cause nothing.
- Whoever has handed over declines the lease for a time that doubles. If no handover helps, there are two at first, and in the end three in two hours.

## The figures

These are single runs of three nodes, each on one core of its own, at 3,000 writes a second. Times are the mean of an attempt, in ms.

| fault | share of the leader, of its successor | handed over after | before the fault, in its last second, 5 s later |
|---|---|---|---|
| two busy loops on the leader's core | 24%, 72% | 6 s | 8; 1,067; 77 |
| a cgroup limit of 0.4 cores on the leader | 23%, 69% | 5 s | 3; 168; 22 |
| two busy loops on every node's core, at 2,000 a second | | never | |
| an overload of 9,000 or 10,000 a second | | never, but each run had a takeover, since a leader on one core fell silent | |
| each sync of the leader's log takes 200 ms, on shared cores | | never | a write took 20 to 40 ms |

The old leader's own clients stay on a slow machine. A follower alone on one core gets only 70%, since its threads wait for each other, which makes a handover less likely.
On nine machines a leader twice handed over for stolen time, once with 47% against 92%. On one crowded machine, where the voters were short of time too, it took 22 s, since one look that fails starts the count again.
