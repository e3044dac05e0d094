# A seat left empty

Decision: with `--zone`, each zone gets at most `w - 1` voters, and seats that no zone may fill stay empty. 2027-01-08. Replaces the choice of voters in [315](315-zones.md).

## The problem

The leader chose itself, the present voters, and then others by name. With five nodes in zones x, x, y, y, z, two of three voters can share a zone. They confirm writes alone, and
no takeover is possible without them. A zone with `k` of `n` voters leaves `n - k`, and a takeover needs `n - w + 1` seals. So `k < w` is the one condition for keeping the writes and for going on.

## The options

| option | for | against |
|---|---|---|
| Fill every seat, from the zone that has the fewest (315) | A voter to spare while a zone is down. | A zone then holds a quorum, and with two zones one always does. A node that returns displaces a healthy voter, so flapping needed a probation. |
| A cap of `w - 1`, and empty seats (chosen) | Two zones are enough, and a second zone may follow the first. A node that returns takes an empty seat, as in a cluster of three, so there is no probation and no state. | A bare quorum while a zone is down: a voter's death sends writes through the bucket until a learner has its seat, and stops them if the bucket is out too. |
| The cap even when one zone is left | The last zone could be lost too. | Every write would wait for the bucket, also in a cluster that was put in one zone on purpose. So the cap gives way when the zones cannot yield `w` voters, and the status says so. |

The first was not built again, so the two were not run side by side. An even spread gains nothing over the cap: with an odd number of replicas, a full set under the cap keeps `w` voters outside any zone.

A node without a zone comes after those that fit under the cap, even if it leads. Had the leader kept its seat, one forgotten flag in x would give x a quorum whenever that node led. A leader
could already do without a vote, when its disk had failed. Such nodes also do not count toward the `w` voters that justify an empty seat, so one forgotten flag never costs a seat.

A misspelled zone cannot be told from a fourth zone. It may hide a quorum, which is no worse than having no zones. In a cluster that has one real zone it looks like two, and costs seats.
The status lists every zone with its nodes so that it stands out, and case is ignored.

A follower's zone rides in each Ack. The leader's copy of a record can be an earlier process's, and a node is never a candidate before it has sent an Ack. Without a zone the Ack has the same
bytes as before, so no seed moved. The seeds with zones are a test of their own for that reason.

Clients need nothing, since they keep a connection to every node. 315's spare in another zone was not ported.

## A wrong guess

With 1+1 voters one seal is enough, and a learner on each side of a cut seconds its voter. I expected the sides to take the lease by turns for as long as the cut lasted, and added a rule: a node that has no entry of
the epoch waits to be dropped. Its planted mistake was not caught. A deposed leader already gives a new epoch three seconds, and the winner drops it in 1.3 s. In thirty cuts of 40 s, with puts slowed by
0.5, 1 and 2 s, the rule saved one takeover. It was deleted, and the story stays.

## Numbers

The longest gap between confirmed writes, with five nodes in three zones and the takeover in two trips. The real runs shared a heavily loaded machine, so they show only that the two faults are alike.

| | a silent leader | its zone, with the disks |
|---|---|---|
| simulation, median and worst of ten | 421, 452 ms (three nodes) | 429, 460 ms and 436, 536 ms, for the two numbers of replicas |
| `bench failover` at 300 writes a second, median and worst of three | 677, 685 ms | 542, 642 ms |
| `promises plan zones`, seed 1, two losses each | | 0.50, 0.54 s with three voters; 0.43, 0.50 s with five |

That plan broke no promise, and no call failed behind the proxies. With the cap taken out, the first lost zone stopped the cluster for good. In the simulation a second zone, lost after the first, costs 1.6 s: the winner has no quorum until it has dropped the dead voter.

The story of the lost zone allows 700 ms. With the earlier takeover, in four trips, one of its twenty runs took 707.
