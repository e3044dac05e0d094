# 1150. An idle node sleeps

Decision: every periodic chore wakes on one beat of 40 ms, and a replica at rest is stepped only on that beat or at its next deadline. A poll for a missing object is not confirmed by a listing. 2027-01-10.
The goals were etcd's processor time and $3 a month. **Both are missed.**

## Processor time

Three idle nodes took five or six times etcd's. A profile put two thirds of that in Go's scheduler and its monitor, and a tenth in the replica. What costs is each distinct instant at which the process wakes.

| a node's timers, before | a second | now |
|---|---|---|
| the replica's tick | 100 | on the beat, unless work is under way or the leader is about to be late |
| heartbeats to two peers, both ways | 58 | as many, on the beat |
| news of lists | 50 | only when there is some |
| the checkpoint, and the check that the node is abreast | 40 | on the beat |
| about fifteen chores of 100 ms, each with its own phase | 150 | on the beat |
| the thread that hands sockets to the deathwatch | 10 | only for a new socket |

Each row below is from clusters that ran side by side for 10 to 15 s on a busy machine, so only the figures of one row compare. They are millicores for three nodes.

| change | without | with | etcd |
|---|---|---|---|
| the beat, and `Machine.Rest` | 229, in 6,700 wake-ups a second | 96, in 1,800 | 35 |
| (the loop of 1130 then came, with a watchdog) | 91 | 116 | 54 |
| that watchdog looks on the beat while the loop is idle | 120, 118 | 105, 100 | |
| reading the lease clock without telling Go's scheduler | 90 | 83 | 51 |
| *not kept:* one processor | 84 | 66 | 48 |
| *not kept:* every chore at most once a second, as a bound | 84 | 71 | 48 |
| *not kept:* chores only on every other beat | 83 | 91 | 51 |

On a quiet machine the result is 91, against 232 for v0.4.0 and 43 for etcd. Of the 2,200 wake-ups of one busy run, 1,000 were Go's monitor, which polls every 20 µs once a system call has woken it. 375 were the poller, and 350 threads that had been woken to look for work.

What remains is mostly the heartbeats: 225 messages a second among three nodes, where etcd sends 40. They are what lets a silent node be noticed in 200 ms, where etcd takes a second or more. Fewer would slow a failover, so they stay.
One processor would slow the first burst of load after a lull, and every failover of an idle cluster.

We first meant to let the replica name its next real deadline. It has over a hundred, and all but one may be 40 ms late while nothing is under way: the moment at which a silent leader is late, and the trial of the bucket begins. So `Rest` knows that one, and otherwise only whether work is under way.
An idle leader's Appends now go 80 ms apart and not 50. The permit's argument is unchanged, since it counts from the leader's last step, and the simulation's seeds have always stepped as seldom as every 45 ms. `test/sim/rest_test.go` has the stories, and 500 fresh seeds passed with every node resting.

The alarm is set by each step. It may fire while that step still runs, so it adds an input: a bare request for a turn would be dropped, and nothing would set the alarm again.

## A failover is no slower

Milliseconds from the fault until a put through a follower is confirmed, with every request to the bucket taking 60 ms. Each is the median and range of eleven, with the builds side by side. Loaded is 500 writes a second.

| the leader | before | after |
|---|---|---|
| is killed, idle | 140 (131 to 331) | 143 (130 to 199) |
| is killed, loaded | 155 (143 to 177) | 154 (147 to 185) |
| falls silent, idle | 330 (320 to 338) | 335 (303 to 357) |
| falls silent, loaded | 353 (338 to 372) | 357 (341 to 473) |

## The bill

| an idle cluster's requests, at S3's prices | before | now |
|---|---|---|
| the head, each 5 s | $2.59 | $2.59 |
| the look for applicants, each 5 s: a get, and a listing to confirm its 404 | $2.80 | $0.21 |
| the look for damage: three listings each 30 s, and some gets | $1.35 | $1.35 |
| three records, each minute | $0.65 | $0.65 |
| the look at the identity, each 45 s | $0.65 | $0.36 |

Those are sums. Runs of three or four minutes measured $7.89 and $5.24.

A false 404 only delays such a poll by one round, so `bucket.AsPoll` takes the store's first word.

Every other row is a documented time. [Listing less while idle](1150-listing-less-while-idle.patch) saves $1.17, but finds a deleted object in five minutes and not 30 s. Reading a record before putting it saves $0.60, but lets its mark of the head grow old. Even both leave $3.40, so neither was kept. A longer `--lease` scales three of the rows.
