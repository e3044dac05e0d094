# Standing by for an upgrade

Decision: a node that finds a leader of an earlier release follows the bucket, and petitions that leader once it is the last of its release. 2027-01-10.

## The problem

Releases share no peer protocol, so the last upgrade stopped all nodes, and writes waited for 11 s. Kubernetes' controllers lose their elections after 10.
Most of that is the old release's own stop, which cannot be changed: it closes its client port, reads the bucket for 3 s to be sure that it has no last copy, and only then flushes.

## What happened with new nodes beside the old, before any change

- They let clients in after 3 s without a leader, and held their calls.
- They loaded the keys once and no values, so the takeover began with a restore of all that had been written since.
- Their petitions, which the old release reads in the bucket, made its leader give way while an old follower was still running. That one took over and was petitioned in turn: three epochs in 15 s.

## The design

The third was the way out. A petition makes the old leader flush and release the lease *without being stopped*, and needs no word of its peer protocol. It only had to come at the right time: when the head has no voters, and every other node is either new or refuses connections.
So the upgrade is a rolling restart in place, with the leader last. It needs no second set of machines, and the values on the disks stay warm.

**The first steps were wrong for three nodes.** In an independent test the old leader never gave way in half of the runs. It looks for petitions only if it knows of two silent nodes, it forgets a node that has left, and it last
reads the records as it empties the voters. Our own runs had passed because a busy machine made it read them again. So two nodes must stand by before the last old follower stops, which takes a fourth node for a while.
That also cuts the time in which writes wait for the bucket from 9 s to 2.

A node that stands by leaves new connections unanswered. gRPC sends no calls on those, and uses them as soon as they are answered. After a refusal it would back off for up to two minutes.

| option | why not |
|---|---|
| Stop the old nodes together, with the new ones loaded | The old stop alone took 9 s in one run on a busy machine, and never takes under 3. |
| Kill the last old node | Its lease has to run out: 15 s. |
| Run as a `--read-only` node, and then start as a member | The start's checks of the bucket, 1.5 s, would fall into the gap. |

## Runs

All on a shared machine, with every answer checked. In the first two its load average was 180 to 250. In the next four it was 260 to 400, and the p99 was already 0.1 to 2 s before the upgrade.

| | gap in writes | p99 to the last watcher, over the whole upgrade |
|---|---|---|
| 60,000 keys, 1,000 writes a second | 2.13 s | 5.0 s |
| 120,000 keys, 3,000 writes a second | 2.08 s | 13.5 s |
| the same, twice more | 2.54 and 2.99 s | 8.6 and 16 s |
| the same with a fourth node, twice | 3.07 and **3.58 s** | 18 and 15 s |
| 60,000 keys and 1,000 a second, with a fourth node, at a load average of 250 | 2.21 s | 7.3 s |
| 120,000 keys and 3,000 a second, with a fourth node, at a load average of 100 to 180 | 2.33, 2.41 and 2.44 s | 5.0, 3.6 and 4.0 s |

    go run ./bench failover --calm 0 --rounds 1 --faults upgrade --cairn-binary OLD --scale 0.2 --audience 0.02 --rate 3000 --value-bytes-max 3000

## What is left

- It has not been timed on a quiet machine, or with all the fleet's keys.
- From the second follower's stop until the takeover, the old leader confirms through the bucket. Hot keys then queue up, and the p99 of those seconds is worse than the gap.
- The steps for Kubernetes have not been run in a cluster.
