*From a branch that never landed. Not ported.*

# A silent leader, when one seal is enough

Decision: a leader that does not hear such a follower keeps putting the head, and the follower takes over once the head has stood still for 1.25 s. 2027-01-05. Stands.

## The problem

With two voters, a leader that went silent stopped writes for 4.4 s. The follower cannot tell a dead leader from its own isolation, so it
[waited until a live leader would have dropped it](87-a-node-that-is-cut-off.md). That is a second to give up on it, and then a chunk and a head.

But the follower does not need to be dropped. It needs only to learn that the leader is alive, and any put of the head shows that.

## The options

| option | wait | why not, or why |
|---|---|---|
| Take over after the leader timeout, as with three voters | 0.25 s | A follower that is cut off, perhaps from the clients too, deposes a healthy leader. |
| Drop a silent voter sooner | about 3 s | Most of the wait is for the two puts, and every hiccup would change the voters. |
| Ask the leader through the follower's record | about 2 s | It takes a put, a poll and another put, and the leader knows without being asked. |
| **The leader puts the head unasked** | 1.5 s | It takes one put. |

The leader puts the head once the follower has been quiet for 250 ms, and every 250 ms after that. Under load it was doing so anyway. The follower's wait starts again with
each new head, so a dead leader's last put costs only the time that it took to land. The wait ends on a *read* that was sent late enough, so slow reads make it longer.

The old wait allowed 2.5 s for two puts, and the new one allows 1.25 s for one. A leader that is cut off from its follower, and whose put takes longer, may be deposed
needlessly. That is safe. A leader of two voters that stalls for 1.5 s is now replaced, where it had 3.5 s. With three voters it has 250 ms.

The rule replaces two others. A leader no longer needs a special timeout for such a voter, and three voters out of five no longer have their own wait of 6.5 s.

## Why it is safe

It changes only when a takeover begins, and when a leader renews its lease. Either could already happen at any time.

## What we got wrong

At first a new leader also showed life to the dead one that it had replaced. Only one put of the head is in flight at a time, so that delayed the first writes by a put or more.
A voter that has not yet answered in this epoch now gets a second, by which time it has usually been dropped.

The record has the figures.
