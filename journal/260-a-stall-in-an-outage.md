*From a branch that never landed. Not ported as it stands. [K1](bugs/bug-K1-a-hiccup-in-an-outage.md) has what was done about it.*

# A leader that stalls while the bucket is down

Decision: nobody asks for seals until a put, sent after the leader was last heard, has landed in the bucket. 2027-01-05. Stands.

## The problem

Take the bucket away and pause the leader for a second. The followers seal its epoch, nobody can put the head, and three healthy nodes
answer no linearizable read until the bucket is back. `TestNodesKilledWithReallyFullDisksKeepEveryPromise` met this by accident under the race detector.

## The options

| option | why not, or why |
|---|---|
| The leader tells its followers that the bucket is down | It may stall before it knows. |
| Take a seal back when the bid fails | A put that failed may land later, with a log that lacks what was confirmed since. |
| Put the head first and seal afterwards | It changes the safety rules, and the model loses a write in its simple form. |
| Let sealed nodes answer reads | Writes would still stop, though the lease allows them. |
| Read the head before sealing | A bucket may refuse only writes. It is now a planted mistake. |
| Put something once the leader is lost | It adds a put to every failover from a dead machine. It is a planted mistake too. |
| **Put something as soon as the leader is late** | The put overlaps the last 175 ms of the leader timeout. |

What is put is the node's own record, which is the one object that a deposed leader is already allowed to write. Each voter sends three copies,
and one that lands serves for all, so the wait is for the fastest of six. A leader that is late again within three seconds costs one copy.

A killed leader needs no check. Its address refuses connections, or, behind a proxy, its stream breaks while it is not yet late.

## Why it is safe

The check is one more condition on *starting* a takeover. It touches neither what closes an epoch, nor the choice of the log, nor the put. Every run with the check is
a run that was possible without it, in which a candidate was slow. The only new effect on the bucket is a put of a node's record, which could already land
at any time. One that may have landed on top of a newer record has that written again.

It cannot block a takeover that would have worked, because a candidate that can put the head can put its record. Checks are repeated every three seconds even if they hang.

## What it costs

The median gap in the writes did not move with real processes: 146 ms before and 138 after for a killed leader, and 389 and 386 ms for a paused one.
If the bucket is slower than the overlap, replacing a silent leader takes longer: in the simulation 627 ms became 836 with requests of 400 ms, and 2.4 s became 3.4 with requests of 2 s.
The record has the rest, including a tail that was worse and is not explained.

## What is left

Reads still wait for the bucket if it fails between a check and the bid, or if the leader's streams to its voters are all reset before anyone has noticed the outage.
They also wait if the leader dies, as they must.

## What we got wrong

- We suspected the leader of blocking on its full disk. It had not stalled at all. The test's own process had, and every link between the nodes passes through that.
- We first let any stream that broke before the leader was *lost* stand for a death. A node with a long leader timeout has not lost a paused leader when the
  stream gives up. The simulation's new last trial found that within 150 seeds.
- We believed that a stance is fresh. One that had spent four seconds in a slow stream brought news of an old check. It now counts only if its log reaches the flushed tip.

## Two older faults that came to light

- When the disks failed or filled in an outage, the leader set out to empty the voters. A read then also needs the lease, so reads stopped when that lapsed.
  A leader with a lapsed lease now abandons such a change, which it always may while no put names it.
- A new leader writes its record at once, so that an old one can notice a rollback. If its petition was still on its way, that write was put off for three seconds.
