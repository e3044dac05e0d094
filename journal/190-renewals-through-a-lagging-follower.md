*Logged renewals and their margins are replaced by [455](455-renewals-leave-the-log.md).*

Decision: a renewal and its reply travel against the streams, carry their whole answer, and ask the leader for a margin that covers their own delay. 2027-01-05. Stands.

# Renewals through a follower that is far behind

A lock got two holders. With 1 MB/s of writes and 600 KB/s from the leader to one follower, a client held a lease of 5 s through that
follower. On real processes its key was deleted at 7.8 s, and the client was told at 11.0 s. The report named one line, which ignored the
reply to an earlier copy. Following one renewal from end to end found five faults, any of which was enough.

1. The reply queued behind up to 16 MiB of entries, and the request behind up to 2 MiB of writes.
2. The follower then held the answer until it had applied all that the leader had committed, because it read the TTL from its own copy.
3. After three seconds it sent another copy, and ignored the reply to the first.
4. With users, it made a linearizable read first, to check the caller. That waits for the whole lag too.
5. An answer claimed the whole TTL however late it was. A client counts from when it hears, and the leader from when it decided.
   This is the one that makes a wrong answer. The others only make it likely.

## Getting past the queue

| option | why not, or why |
|---|---|
| A priority queue in the sender | The kernel's buffers hold seconds of a slow link, and one entry may be megabytes. |
| A window that follows the link's speed | A new controller on the main job's path, and still a round of entries in the way. |
| A third connection to each peer | More handshakes, and more ways to be half connected. |
| **The other direction of the stream that the receiver dialled** | It exists, carries only heartbeats, and is a TCP flow of its own. |

Both ends of a stream now use the same sender and the same frames, so the listener's own heartbeat loop is gone. The reply carries each
lease's TTL, and the copies of a renewal share a serial. Reads cannot do that: a new read may join one that is being sent again.

With users, the caller is still checked at the node, so that all callers' renewals can share one entry. If the node cannot catch up in 50 ms,
that caller's renewal goes alone and the leader checks it. Checking against the stale state, as etcd does, would have let anyone renew a
lease whose keys the follower had not yet seen.

## What a late answer may claim

| option | why not, or why |
|---|---|
| Take the delay off the TTL | TTLs are whole seconds, so every answer would be one short. etcd always gives the full TTL, and the fault tests require it. |
| Expire every lease half a second late, and renew again if the answer took longer | A cluster whose commits all take 600 ms would never answer. |
| **Each renewal names a margin, and is made again with a wider one if it took longer** | The answer is always the full TTL, and true. |

The margin is 300 ms, or twice what the stream's last renewal took, up to 5 s, and 200 ms more for the way to the client. So a dead client's
lease ends half a second later than it did, which is within what etcd adds. A renewal that spans a failover is made twice. A grant has no margin:
its TTL is the lease's setting, and etcd's client starts no clock from it.

## Measured

One run of 60 s each on real processes, with the load above, ending 26 to 27 s behind. A second client renewed every 200 ms, and gave up after 5 s.

| | the lock | renewals answered | median | slowest |
|---|---|---|---|---|
| before | deleted 3.2 s before its holder was told | 4 of 15 | 610 ms | 1.3 s |
| after | held throughout | 292 of 292 | 3.9 ms | 39 ms |

`TestAFollowerThatIsFarBehindRenewsKeyLeases` in `test/faults`, two stories in `test/sim/link_test.go`, and
`TestALateAnswerToAKeepAliveClaimsNoMoreThanTheLeaseHasLeft` each failed before.

## Not mended

A follower that falls off the leader's log and restores from the bucket has no leader until it is done, so it renews nothing meanwhile. Its
clients' leases may then end, but not before their holders' own deadlines. Time on the network beyond 200 ms, a proxy included, is not covered.
