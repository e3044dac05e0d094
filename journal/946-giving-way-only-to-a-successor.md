# A leader gives way only to a node that can take over

Decision: a petition says how many nodes its writer could lead, and whether it has closed the epoch. A released head names its successor. 2027-01-10.

## The problem (P1)

An outside check cut the links between three zones, or cut off a leader as a voter restarted. Writes stopped for 12 to 21 s, again and again, though every node was up and reached the bucket.
The leader counted petitions, stepped down with the voters still in the head, and stayed out for a lease. Learners and restarted voters cannot seal, so nobody took over.

The simulation had not found it, since it asked only that a cluster serves within a minute. So first it got a check, `cutForGood`: the leader lives, every node reaches the bucket, the links are cut for good at random,
and followers may restart just then. Writes must never stop for longer than a limit that does not grow with the lease, and the lead may move three times at most.
It is one of the endings of every seed, and `TestCutSeeds` has it alone. Of its first 150 seeds, 24 failed.

## Options

| option | verdict |
|---|---|
| Obey a petition only once the voters are empty (the finder's trial) | It ends the long stall. But with three sides the lead goes round for ever, and a majority that has sealed waits 3 s for nothing. |
| Petition only as a majority of all nodes | Needs no new field. But two of five that are alive could no longer take over from a lone leader. |
| The record lists the nodes of its side | It grows with the learners, and the leader would have to repeat the rules for closing an epoch. |
| The record has `side` and `closed` | Chosen. |

- `side` counts the nodes that have lost the leader and that the petitioner both hears and is heard by. It is 0 if the petitioner cannot lead. The leader gives way only to a larger side than its own, so the moves end.
- `closed` names the voters whose epoch the petitioner has really closed. If those are not the head's, the leader empties the voters first, and serves meanwhile.
- The old leader stays out for a little over a second, not for a lease, in case the petitioners have died since. Before it releases the head, it confirms the writes that the head names.

## What else the check found

| seed of `TestCutSeeds` | cause | fix |
|---|---|---|
| 253 | The head was released for the largest side, but a smaller one bid first. That was petitioned in its turn, for ever. | The head names the successor, and the others wait 3 s. |
| 623 | Two voters on two sides, each with a learner, deposed each other before either could drop the other. No write was confirmed. | A second node's word shortens the wait only if this epoch's leader has heard this node. |
| 1438 | Four voters, cut two and two, did the same, since two can seal. | That wait now holds wherever half of the voters can seal. |
| 660 | A learner that heard only its relay got entries but no heads, which went directly. Its log grew without end. | After two missed heads, the head goes with the entries. |
| 2965 | A winner was petitioned at once, and released the head before it had confirmed anything. | It confirms first. |
| 34 and others | With an open line of succession, a leader that hears no quorum stops. | None. That is the stated price of `--succession`, and the check leaves those runs out. |

Two more of the kind were mended from reading. A leader that ails no longer hands over to a follower that is too small to stand, nor to one that can put but cannot read ([tallow-1](bugs/bug-tallow-1-a-bucket-that-refuses-gets.md)).

**A wrong guess.** The check first required that no takeover comes after a fixed time. Seed 55 had a single sound one, 8 s after the cut. It now counts them.

**Cost.** Where half of the voters can seal, a winner that dies in silence before it has heard anybody is replaced after 3 s (two voters) or 6 s (four), as a lone voter's leader always was.
A healthy cluster makes no further request.

**No model.** None of these rules bears on safety: they decide only who tries, and when. What could go wrong is timing, which the simulation has and a model has not.

**Tests.** The stories and planted mistakes of test/sim/cuts_test.go.

## Seeds, and real processes

With all of this, the 34,000 fresh seeds from 945,000,001 passed, and so did the share of each other kind but those with checkpoints: 1,700 of `TestCutSeeds`, and 3,200 with zones.
The machine was too busy for the 50,000 that were meant. The next is 945,034,001. Two later changes, to key leases and to times, were not in that build.

Seed 7101205 of `TestOutageSeeds`, from another run, fails before its outage begins, and is not mended. A node that restarts draws two reads at a time for 764 chunks, which takes 55 s, and the script allows a restart 30 s.

| real processes, one run each | longest time without a write | before |
|---|---|---|
| a leader of five is cut off as a voter restarts | 2.2 s; 8.0 s at the majority | 20 to 21 s |
| the same, with the cut first | 2.4 s; 8.4 s at the majority | 20 s |
| three zones apart, six nodes | 1.7 s | 12 to 13 s |
| the same, five nodes | 1.4 s | 20 to 21 s |
