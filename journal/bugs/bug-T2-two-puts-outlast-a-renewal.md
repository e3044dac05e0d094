*Logged renewals and their margins are replaced by [455](../455-renewals-leave-the-log.md).*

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

## Second fix

**A shorter commit.** A head's record now goes up beside the next head ([R9](bug-R9-no-quorum-and-a-slow-bucket.md)). At 2 s a put, a commit takes 4 to 6 s in place of 4 to 8.
Writes that do not fit in the head need a chunk first, and then it takes up to 9 s, where we had seen 13. That is still over the 5 s that a first renewal is allowed, so the early answer has to stay.

**Renewals.** A stand-in that shows nothing before it commits, as a real node, showed five more ways to lose a holder:

- A node knew that commits are slow only from its own grants and renewals (E4). Now it goes by how long the last entry that it saw committed had waited, unless that was an epoch's first.
- 4.4 s, the client's 500 ms and the stream's 200 ms came to over 5 s. It is now 4.2 s.
- A holder that had been told of 5 s still waited that long for its next answer. Now it waits 300 ms. An early answer of under 3 s is not given, for rounding down cost the holder more than it gained.
- A try that committed after 4.4 s was made again, with no way back to it. Now it is answered if the second takes another second, or at once if the lease is short.
- Tries behind a slow one began with the least margin. Now theirs follows from how long that one has waited.

A late grant that had the widest margin already is no longer renewed twice before it is answered, if it keeps half of its TTL.

**Tests.** `TestHoldersKeepShortLeasesWithoutVotersWhilePutsTakeTwoSeconds` and `TestNewHoldersKeepTheirLeasesAtAnyNodeThoughACommitTakesOverFiveSeconds` failed before in every case.
The older stand-in now also tells how long its last commit took. With real processes we ran the checker's *shrink-slow-leases* with its holders' TTL lowered from 60 s.
At 15 s, 6 of 12 holders gave up before, and none now. At 10 s all 12 did before, and from 1 to 7 in three runs while this was being built. The checker's writes often do not fit in the head.
With holders alone, as in the table above, none of 32 gave up a lease of 10 s, at the leader or at a follower.

**Cost.** More answers are early, each for one request to the leader: those at any node, and those to holders of short leases.

## Why an early answer is true

It names `E - c`, rounded down, where `E` is the lease's expiry in the committed state and `c` the leader's clock, with the time since and 200 ms added.

1. The clock is asked for as a linearizable read is. So the leader had no successor then, and the state has every confirmed revocation.
2. `E` is committed, so every later leader inherits it, after a rollback too unless that [cannot be noticed](../../docs/operate/recovery.md#what-cannot-be-noticed). A renewal never lowers it, whether it commits or is lost.
3. A lease expires only once a leader's clock has passed its expiry. This leader's runs no faster than time does. A successor's goes on from the stamp of its last entry,
   which is a reading of an earlier leader's, and it stands still in between. So no leader's clock passes `E` sooner than `E - c` from now.
4. If an expiry is already on its way to the bucket, the clock is past `E`, and no early answer is given.

The new tests check each TTL against the committed state alone, which is the least that a successor has.

**Attacked** with real processes. `TestAShortenedTTLHoldsThoughItsLeaderFailsJustAfterwards` (test/faults, `-full`) gets a shortened grant and an early answer, and then kills the leader, pauses it or cuts it off.
No lease ended early in four runs of each. A successor's clock starts some seconds back, so the test would miss a TTL that was false by less.

## Still open

**T3.** When puts turn slow, a holder's lease ends 0.5 s after its TTL unless a renewal commits, and etcd's client sends that after a third of the TTL and up to 0.5 s. So no true answer can keep
a lease of under 9 s through a commit of 6 s, or one of under 13.5 s through 9 s. `TestHoldersKeepShortLeasesWhileCommitsTakeUpToEightSeconds` stays marked. What would do, and why we did not build it:

- To confirm a renewal by the head alone. A rollback that nobody notices would then end a lease early, which is R1.
- To put the record beside its own head, with the head's bytes in it for a successor to repeat. That changes takeovers, halts and recovery, and risks wrong answers to cure a slow one.
- To have every successor renew all leases, as etcd's does, or always to add a wide margin. Dead holders would keep their keys for longer, against promise 31.

**E4.** If commits turn slow just after a quick grant, and none lands in the first renewal's 4.2 s, the node cannot tell that from an outage. To answer early in every outage would weaken guarantee 6 further.
`TestNewHoldersKeepTheirLeasesThoughACommitTakesOverFiveSeconds`, whose grants take no time, shows just that, and stays marked.

**Tried since, for both.**

- To answer early whether or not commits are known to be slow. That ends E4, but every renewal in an outage is then short, against promise 58: four tests fail, among them those of [F32](bug-F32-a-short-ttl-after-one-stall.md).
  One, `TestARenewalThatNeverCommitsPromisesOnlyWhatTheLeaseHasLeft`, gives a node the same first 4.2 s as E4's does, and demands no answer. So no node can pass both.
  T3's marked test passes then too, but its stand-in shows a renewal before it commits, so that proves nothing against the bound above.
- To give every grant and renewal a margin of over 5 s. Neither marked test passes, holders give up in two other tests, and dead holders would keep their keys longer.
