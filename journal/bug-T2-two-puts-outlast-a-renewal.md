# T2, T3: without voters, two puts of 2 s outlasted a renewal's wait

**How it showed.** [R1's second fix](bug-R1-a-head-that-is-put-back.md) makes a commit without voters take 4 to 8 s when a put takes 2 s. That brought most of [G1](bug-G1-leases-behind-a-slow-bucket.md) back,
although G1's original reproduction passed: it has only earlier holders, with a TTL of 60 s. With real processes and `--replicas 1`, at a lone node and at a follower, so many of 16 holders gave up:

| TTL | before R1's second fix | with it: earlier, new | now: earlier, new |
|---|---|---|---|
| 10 s | 0 | 16, 16 | 13, 16 |
| 20 s | 0 | 14, 16 | 0, 0 |
| 60 s | 0 | 2, 16 | 0, 0 |

**Cause.** etcd's client allows a first renewal 5 s, and a late renewal is made twice.

**Fix.** A try that has waited 4.4 s is answered with what its leases have left by the committed state and the leader's clock, which needs no commit. The renewal goes on.
This is done only if the node's last grant or renewal that succeeded, in the last 10 s, took over 2.2 s. So a failover alone still gives the full TTL.

**Turned down.** Putting the record beside the head: a record of a head that never landed would look like a rollback.

**Tests.** `TestOldAndNewHoldersKeepTheirLeasesWhileCommitsTakeUpToEightSeconds` and `TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft` failed before.
Their stand-in for a node now tells the clock at once, as a leader does.

**Cost.** Such an answer is true, but its TTL is shorter, and it does not say that the renewal has committed. A client that ignores the TTL in it may count on too much, if the leader then dies.
It costs one request to the leader. A second reader attacked it by reading only: the clock is asked for as a linearizable read is, so a lease whose revocation was confirmed gets 0.

**Still open.** Leases of 10 s are given up (T3): `TestHoldersKeepShortLeasesWhileCommitsTakeUpToEightSeconds` is marked.
E4 is left only at a node that has seen no slow commit lately, but without voters it now begins at puts of 1.1 s.
