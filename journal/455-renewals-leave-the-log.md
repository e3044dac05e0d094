# 455: Renewals of key leases leave the log

**The problem.** Every renewal was an entry, and its answer waited for the commit. A client counts its TTL from the answer, so `keepalive.go` had to predict
the commit's length, and imitate the timers of etcd's client when it guessed wrong. That took 713 lines with `userrenewal.go`, and left five bugs open: T3, E4, F32, F97
and F102. Each fix had made the next. Outside checks also measured half of etcd's rate. An idle fleet kept the disks and the bucket busy.

**The decision** is in [the design](../docs/design/protocol.md#key-leases). One bit in the log says whether a lease's deadline is in the leader's memory.

## Options

Only the last was built. The others fell to argument.

| option | why not |
|---|---|
| etcd's: every new leader gives every lease its TTL | Failovers keep abandoned leases alive, and a restore gives a lease of an hour its whole hour. |
| Log a lease's first renewal in each epoch, and give those a TTL at the next | A grant counts as a renewal, so after a long epoch every lease is such a one, and a restore again gives the hour. The renewals that have waited through a failover then wait for a commit too. Applying the opening entry visits every lease in one step. |
| Log a ceiling, 30 s beyond the deadline, and raise it in good time | One invariant, and no new encoding. But a lease of 60 s logs every renewal and one of 10 s every fifth, and under failovers a lease of 2 s lasts 32. |
| Answer from memory, and log the deadlines behind | Restores are exact, but every node still applies every renewal, and a successor needs one of the above as well. |
| **Active or idle, and idle after some quiet** | Chosen. |

**What it costs.** If a renewal is confirmed without an entry, no reader of the log can tell whether it happened. So a restore cannot be both exact and never early.
It is never early, and exact for idle leases. An active one gains at most 27.5 s, or 7.5 s if it is long. Before, a margin could add 5.2 s, and an idle cluster's unlogged clock 60 s.
A lease of over a minute is logged twice for each renewal, where it was once: that is the price of the 7.5 s.
The leader spends about 100 bytes on an active lease, which the quota does not count.

**What is left of the margins** is two constants. With only the smaller, a node that is 300 ms from its leader would shorten every TTL. A successor cannot see which one was used,
so it assumes the larger. The first renewal of an idle lease can still be told less than its TTL, if its commit takes over 2 s. Without that, one lease of 90 s
holds up a lease of 5 s on the same stream, since answers go in order. An expiry that is slow to commit can still do so.

## Wrong guesses

- *A stream needs only one renewal in flight, and nothing else.* The old code overlapped them, which also kept leases alive through a stall. The outage tests, made stricter by
  holding back replies too, were answered with 0 s: the lease had expired while its renewal waited at the leader. Now the clock stands while renewals are stuck there.
- *A renewal that needs a commit can wait at the leader.* It would hold up the node's whole batch. So the leader says "pending" at once, and the node asks again.
- *A TTL can start when the grant is decided.* With commits of 8 s, a lease of 5 s would be expired before its holder heard of it.
- *One wait of 2 s for each batch bounds the delay.* etcd's client repeats a renewal that has no answer, and the repeats waited 2 s again. A short lease beside a long one was lost in some runs of its test.

## Speed

`go run ./bench renewals --warm-up 1s --duration 4s`, with three nodes and 96 callers, the three systems by turns. The machine's load was about 150 on 32 cores, so the first
three rows put nodes and callers together on one quiet core. The others are from 17 busy ones, and their rates say little.

| | renewals a second | p50, ms | nodes' CPU for each, µs | callers', µs |
|---|---|---|---|---|
| one core: v0.2.0 | 9,696; 10,632; 9,751 | 8.8; 8.4; 8.9 | 71; 69; 70 | 14 |
| one core: now | 30,210; 31,368; 28,728 | 3.1; 3.0; 3.2 | 24; 23; 25 | 9 |
| one core: etcd 3.7 | 12,374; 13,751; 12,556 | 7.1; 6.1; 6.9 | 70; 63; 69 | 11 |
| busy cores: v0.2.0 | 3,802; 18,468; 8,344 | 6.6; 4.4; 8.9 | 120; 92; 138 | 21 to 32 |
| busy cores: now | 51,856; 49,876; 40,997 | 1.6; 1.6; 1.9 | 36; 38; 40 | 15 |
| busy cores: etcd 3.7 | 30,341; 30,884; 27,660 | 2.4; 2.4; 2.6 | 89; 92; 96 | 14 |

So it is 2.4 times etcd's rate on one core, and 1.6 times on the busy ones. The very first pair of runs, at a load of 60, had 60,226 and 56,971. A quiet machine has not been measured.
One caller on one core has a p50 of 0.15 ms, where v0.2.0 had 1.1. etcd had 0.19 in one run and 0.05 in two, probably at its leader, which asks nobody.
With `--once`, in one run, the rates were 4,900 before, 8,353 now, and 5,074 for etcd.

**The roofline.** A renewal is one message each way at its node. Everything else is shared by a batch: one round trip between two nodes, and no disk.
A server that only echoed would cost about what the caller does, 9 µs, so one core could carry 55,000 a second. We reach 55% of that. In a profile,
system calls take 21%, the scheduler 15% and the replica's steps 10%. The least latency is two round trips, 0.1 ms by etcd's quickest figure.
Only a timed lease could spare the second, and safety would then rest on clocks.

Yielding before each flush, so that streams share writes, gave 33, 35 and 38 µs, against 41, 38 and 38. Yielding before each batch as well gave 33, 33 and 41. The callers' own cost moved in step,
so that is within the noise, and neither was kept.

## Checks

`test/model` visits 91,146 states of one lease under three leaders, and catches six broken rules. It leaves out margins and revocations. `test/sim/keyleases_test.go` has
eight stories, and eleven planted mistakes name them. The simulation checks on every seed that no lease ends before a time that was told, margin included,
and that none is called gone while it lives, or renewed afterwards.

`TestAShortenedTTLHoldsThoughItsLeaderFailsJustAfterwards` (test/faults) needed a slow grant and any slow renewal to be shortened, and neither is now. It lets a lease go idle to get its shortened
TTL, and also follows a whole TTL that was told from memory while nothing could commit.
