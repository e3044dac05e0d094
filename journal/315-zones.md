*From a branch that never landed. Succeeded by [480](480-a-seat-left-empty.md), which leaves a lost zone's seat empty. The rules for a zone that is cut off stand.*

# Zones

Decision: the leader spreads the voters evenly over the zones, fills a vacancy from any zone rather than leave it open, and gives way to a majority that it is cut off from; a client keeps its spare connection in another zone. 2027-01-05. Stands.

## The problem

The leader chose voters by name. With six nodes in three zones, one rolling restart left two of the three voters in one zone. Those two could confirm a write
alone, and no takeover was possible without them, so the loss of that zone would have needed `cairn recover`.

With `n` voters and a quorum of `w`, a takeover needs `n - w + 1` seals. A zone with `k` voters leaves `n - k`, which is enough exactly when `k < w`. So
"no zone holds a quorum" is the one condition for both keeping the writes and going on, and it is the only thing that status, the metric and the alert report.

## Why it is safe

Zones change only the set that `wantedVoters` asks for. The change of voters is safe for any two sets, and is untouched. A wrong or unknown zone gives a worse
spread and nothing else. The one new event is that a healthy voter may be dropped, and a leader could already do that to a voter that it wrongly took for dead.
Stepping down, waiting before a change, and naming a successor are all safe at any time.

## Choosing the voters

| option | for | against |
|---|---|---|
| Take each voter from a zone that has the fewest so far, present voters first (chosen) | One rule for any number of zones and replicas. With no zones it is the old rule. Applied to its own result it changes nothing. | While a zone is down, another holds a quorum. |
| Never give a zone a quorum, and run with two voters while a zone is down | A second zone could then be lost too. | Every write would wait for one particular follower, and that follower's death would send writes through the bucket. One machine fails far more often than a second zone. It would also need an exception for clusters with one zone. |
| Keep the zones in the head | Any node would know them. | The nodes' records already have them, and a node reads a peer's record before it accepts its stream. |
| Prefer a successor by its zone | | Not needed. Whoever leads takes its own zone's vote. |

A node that comes back takes its zone's vote at once, so `/readyz` after a restart means that the voters are spread. A fixed wait was the first idea, but a rolling
restart would then have gone on while a zone held a quorum. Only a process that fails as a voter twice within 90 s waits, for 45 s. In the simulation, a node that
pauses for 2 s in every 6 gets its vote back at most once in eight rounds. The count starts again with each leader and each process, so a node that crashes in a loop
moves the voters twice for each crash, as it does in a cluster of three.

The first version asked such a node to be healthy without a break, for 3 s doubling to 24 s. One seed in 10,000 then never spread its voters. The only node of a zone fell behind for a
moment every 10 to 20 s, so it never qualified, and another zone held a quorum for good. The wait now runs from the failure, whatever the node does meanwhile.

## A zone that is cut off

This was not in the plan. A leader's zone can be cut off from the others and still reach the bucket. The leader then hears one learner, the two are a quorum, and after a second
it made them the only voters. The four other nodes asked it to step down, which it did, but they could never get a seal. The two nodes then passed the lease back and forth,
with 15 s of no leader at all between turns, for as long as the cut lasted. The bug needs no `--zone`, only a learner on the leader's side. The simulation had missed
it because its lasting faults struck one node at a time. Three rules mend it, and a mutant of each is caught:

1. For 3 s after most nodes fall silent, a leader without a quorum keeps the voters. It already did so when it had no nodes to replace them with.
   The price is up to 3 s of writes at the bucket's speed when most nodes really have died.
2. If the requests come later, it empties the voters before it steps down.
3. It names a node of the majority as its successor. With only the first two rules, the learner beside it won the next epoch in one of the first six seeds, since it had the best log.

Refusing to choose voters from a minority at all would be simpler. But a leader cannot tell a node that is cut off from one that was replaced long ago, so a cluster
that had replaced most of its machines would stay in bucket mode.

## Clients

Package `client` learns of its node's silence from its spare. With six nodes and the leader ranked last, about one client in five had both in one zone, and would have found out only by
its own probes, after 1.2 to 3.7 s. A third connection would cost every node half as many again. So a node's view now lists each member's zone, and the spare is the best-ranked node of another zone.
The first choice is unchanged, and so are the nodes' shares. The proxy is connected to every node, and needed no change.
When a zone was paused, the slowest of 60 clients waited 3,340 ms without this and 392 ms with it. The runs have the rest.

## A review

A review of the choice of voters found no fault of safety. It found one way round the three rules for a zone that is cut off: the zone could change `--replicas` to 1, and
a sole voter never gives way. [A minority can no longer change a setting](310-settings-in-the-head.md#a-review).
