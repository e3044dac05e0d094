# A follower that is behind gains

Decision: a node that is behind costs the leader's link no more than when it was current. Another follower feeds it, and one planner chooses all routes. 2027-01-10.

## The problem

On nine machines at 30,000 writes a second, one stall left a follower behind for good ([1231](1231-the-last-run-at-full-size.md)). An independent study showed it on one machine: [C1](bugs/bug-catchup-C1-a-paused-voter-never-catches-up.md).
The leader sent a second whole stream into the laggard's zone, and the laggard got what was left of its link, while the other voter's was 70% idle. Three planners chose routes, and none counted that link.

The study's rig runs the real program at a third of the target: 10,000 puts a second, three voters, two light nodes beside the victim, and one link of 80 MB a second for each node. Its load checks no answers.
*Speed* is what the victim takes in, as a multiple of the write rate. It gains only above 1.

## The options

These are the study's prototypes and figures, after a pause of 3 s.

| | speed | current after |
|---|---|---|
| v0.5.0 | 0.76 to 0.79 | never |
| smaller batches alone | 0.97 to 1.15 | no vote in 15 s |
| restoring if it does not gain, alone | 1.04 | not in 15 s, after two restores |
| the other voter feeds it and its zone | 1.58, 1.60 | 4.3 s |
| that, with smaller batches | 1.91 | 2.9 s |

Slowing the writers for a voter cost a bulk load a third of its rate, and the seat was lost all the same. The prototypes also made two cases slower: a pause of 30 s (5.5 s against 2.5), and a light node's turning full (4.5 against 3.1).

## What was built

- **One planner,** in routes.go, with routehealth.go to judge its routes. Each route has a purpose, which decides how soon it is given up.
- **A follower feeds a node that trails by 0.5 s,** until it is within 0.1 s. A relay that lacks the entries lets the node see the gap, where it said nothing.
- **The stream goes first.** The feeder uploads no chunks, since the leader's link has the laggard's share to spare. The laggard's cache of values waits.
- **A full node restores if the stream would take over 9 s.** That happens at most once a minute, and each time doubles the wait.
- **A full link gets no more streams.** The first version blamed each of several nodes that lagged at once, and gave each a route from the leader, whose link then never emptied. Now the furthest full node stays its zone's inlet.

The planner, relay and laggards' code is about 210 lines longer than what it replaced.

## On real processes

These are single runs of the rig on six cores of a busy machine. Times count from the end of the fault, or from the recruiting of the light node. The last column is the p99 of the leader's clients in their worst second.

| fault | build | speed | current after | votes after | worst p99 |
|---|---|---|---|---|---|
| none | new | | | | 23 ms |
| pause of 0.5 s | new | | 0.2 s | kept its seat | 36 ms |
| pause of 3 s | v0.5.0 | 0.80 | not in 20 s | not in 20 s | 1,064 ms, and 8,499 writes failed |
| | new, twice | 2.91, 3.02 | 1.5, 1.4 s | 2.4, 2.4 s | 190, 135 ms |
| pause of 10 s | new | 3.08 | 4.9 s | 5.7 s | 89 ms |
| pause of 30 s, which ends in a restore | v0.5.0 | | 4.3 s | 2.6 s | 632 ms |
| | new | | 3.6 s | 2.5 s | 172 ms |
| restart | new | 2.34 | 5.0 s | 5.0 s | 219 ms |
| empty disk | new | 1.67 | 5.8 s | 4.9 s | 253 ms |
| a light node turns full | v0.5.0 | | 2.8 s | 1.4 s | 194 ms |
| | new | | 2.3 s | 1.1 s | 110 ms |
| pause of 3 s, and the other voter is killed as it ends | new | 1.81 | 3.4 s | 3.2 s | 2,100 ms, and 703 writes failed |

After pauses of 3 and 10 s the victim used 96 to 99% of what the feeder's link had room for, so that link is now the limit. The leader sent 50 to 54 MB a second, against v0.5.0's 79.
[Page 1570](1570-ten-times-through-a-stall.md) has the nine machines.

## What each change gains by itself

One run each, in this order, later than those above.

| fault | build | speed | votes after | worst p99 |
|---|---|---|---|---|
| pause of 3 s | smaller batches only (e9db895d) | 1.51 | 6.2 s | 515 ms |
| | and the planner, with a voter that feeds (4bfc7090) | 2.06 | 3.2 s | 66 ms |
| | everything, but the feeder still uploads | 2.16 | 3.0 s | 39 ms |
| | everything | 2.94 | 2.5 s | 128 ms |
| empty disk | everything, but the values do not wait | 1.37 | 7.5 s | 227 ms |
| | everything | 1.34 | 5.3 s | 430 ms |

**Moving the uploads is a trade.** It brought the seat back half a second sooner, but the worst p99 was 128 to 190 ms in three runs with it, and 39 and 66 ms in two without. It stays for now, since it is what ran on nine machines. It needs more runs.

## In the simulation

Each node can now have one link that all its streams share. `test/sim/gaining_test.go` fills the leader's to 70%, with light nodes that want one key or all, and with uploads on that link or off it. These are the ranges of eight tellings each.

| fault | votes again after | limit | p99, as a multiple of the calm's | the leader's bytes for a write, likewise |
|---|---|---|---|---|
| pause of 0.5 s | 0.06 to 0.3 s | 1.5 s | 0.99 to 1.06 | 1.00 to 1.01 |
| pause of 3 s | 0.7 to 3.4 s | 9 s | 0.99 to 1.52 | 0.95 to 1.01 |
| pause of 10 s | 2.1 to 5.5 s | 10 s | 0.93 to 1.62 | 0.85 to 1.01 |
| pause of 30 s | 0.7 to 2.1 s | 10 s | 0.90 to 1.11 | 0.94 to 1.01 |
| restart, or an empty disk | 2.5 to 3.0 s | 9 s | | |
| a bulk load that unseats it | 1.7 to 4.6 s | 30 s | | |
| the feeder is killed, paused or cut off for 5 s | 0 to 4.7 s | 30 s | | |

Eight planted mistakes go with these stories. In 89 of the 500 seeds of `TestSharedLinkSeeds`, a follower fed a node that was catching up. No rule for safety changed, so the models in test/model/inlet did not: the one of logs allows any relay, and the one of paths does not cover feeding from another zone.

## What is missed

- **The others' p99 was to double at most.** It does so in the simulation, over the whole fault and 8 s more. On real processes the worst second's was 4 to 19 times that of a calm run, for all but the shortest pause. The first guess was the feeder's full link, but that was as full in the run with 39 ms. So the uploads that return to the leader's link are the likelier cause. Pacing them was not tried.
- **If the feeder dies while the laggard has no seat,** the leader has no voter left, and writes waited 2 s.
- **A restore that never ends still keeps a light node from the seat** ([R6](bugs/bug-replication-R6-a-stuck-restore-keeps-a-seat.md)). That is not a matter of routes. [R1](bugs/bug-replication-R1-reads-hang-behind-a-relay.md) was, and needed one more rule.
