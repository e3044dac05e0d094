# The leader says who is behind

Decision: the leader tells a follower that is far behind, around its stream. That node holds its writes, and after 5 s sends its clients away. 2027-01-10.

## The problem

A node answers a write once it shows it. One that was seconds behind had its clients' writes applied and answered none: [C4](bugs/bug-catchup-C4-a-laggard-applies-writes-it-cannot-answer.md).

## The options

| | |
|---|---|
| The follower times how long it takes to reach the commit that it last heard of | The trial build did so, and 10 of 105 puts still took effect. A stream that is late looks current, since the news of the commit waits in it too. And a follower cannot tell whether the others are as slow. |
| The leader refuses each write that comes from a laggard | The follower would send its whole window of held writes again every 50 ms. A node with only watchers would learn nothing. |
| **The leader names the entry that the follower should have by now** | Chosen. It goes ten times a second, on the other direction's connection, as the replies to renewals do. The follower needs no timer: it holds its writes until it shows that entry. |

**Holding comes before refusing.** A write could not have been answered before its node had reached that entry, so a node that catches up loses one round trip by holding it, and fails nothing.
That is also what makes a merely crowded machine safe. Nothing is refused early until a node has been 1.5 s behind for 5 s of its own running time, while another kept up.
If every node that has clients lags, they all hold, the stream dries up, and they are near again before anyone is sent away.

The notice is a `Reply` that is busy and has no serial. v0.5.0 finds no call for it and drops it, and as a leader sends none. So no format changes.

## A wrong guess

The lag was first measured against the commit, since that should be as slow as the followers if all are slow. It is not: the leader then commits through the bucket, and the story with two slow links found both followers holding their writes.
So it is measured against the best follower too. With only one follower, that one is therefore never far behind.

## Does a handover for want of processor time pay?

[1231](1231-the-last-run-at-full-size.md) had nine, at 0.7 s or more each. At least three went to a voter that was behind and changed nothing, and those [no longer happen](bugs/bug-catchup-C3-a-handover-to-a-laggard.md).
One to a current voter took 0.44 s in [1120](1120-the-whole-target-on-nine-machines.md). Counted in time that writes wait, that gap costs 0.1 s for each write a second, and about twice that with its drain.
In [1111](1111-a-slow-leader-hands-over.md) a starved leader's writes took 0.17 to 1.07 s, which costs about as much or more in every second. And a leader waits for three looks first, so a short burst causes none.
So the rule stays. This is arithmetic on single runs: no run has compared the two policies on nine machines.
