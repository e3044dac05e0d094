# Trying `--time`, key leases and roles

2027-01-10. Someone who wrote none of [930](930-what-a-time-means.md), [940](940-old-states-keep-only-keys.md) and [941](941-expiry-keeps-up.md) tried them on real processes.
Clients recorded when each write or renewal was sent and confirmed, and when each deletion was seen. The machine's load was 100 to 400 on 32 cores, so only the memory figures and the right and wrong answers can be trusted.

## What was wrong

| fault | found by | fix |
|---|---|---|
| **`--time` gave a wrong state** where a clock disagreed with the store's and the followers had stalled. The lookup took the `Clock` between two entries for time that had surely passed, and that clock had just learned to catch up. | reading the two changes together | It takes no more than the same leader's stamps show. |
| Every time was refused if each request to the store took 2 s. A reading of its clock was a put and a listing, and had 3 s. | 0 of 20 times answered | The listing adds no doubt unless another put was under way. 17 of 20. |
| A time at which several writes waited together was refused. The next entry named only the last of them. | the other 3 | After a commit of over a second, an entry also says how many committed with it, and how much sooner. Quick commits cost no byte. 10 of the single node's 11. |
| **A held lease was lost** when its follower sealed the epoch just as a cut healed. The leader served with the other follower for 3 s before it stepped down. | seed 16 of `TestAHeldKeyLeaseOutlastsACutThatFollowsAStallOfTheFollowers` | The clock stands for that wait, which is 6 s at most and once in an epoch. |
| A renewal at the end of a cut gained the whole cut. It allowed for time that was then forgotten. | reading; leases ended 8.3 s late after a fault of 8 s | It allows only for what can still be added. |
| A stall counted as a cut, since only the first Ack told of it and that one is often lost. | quorum-5's story, with new dice | An Ack carries the total. |

Options that lost: repeating the stall in every Ack for half a second would let Acks that a cut has held up pass for a stall. An empty entry during a slow commit would itself need a commit, for ever.
A wrong guess: a single node's 400 grants a second looked like the new expiry, and was a disk that took 350 ms to sync. The released build was as slow or as quick in a direct comparison.

## What held

- **`--time`** gave no wrong state in any real run: idle, stopped, killed, through failovers, pauses and an outage, alone, on `file://`, with the profiles of GCS and S3 Express, from a backup, and on restored and imported clusters.
  It refused times in old history, before a restored cluster's first start, and from a lone node's last write until its restart after a kill. A backup refuses a time after its last entry. The last writes before a pause are refused while they wait, if that takes over a second.
- **Old history stays refused.** A chunk's time in the store shows that its entries had been made, but not that they had committed, and nothing bounds the clock of the entry after. So 930's argument stands.
- **`cairn undo`** put back 6,000 keys while six writers made and deleted the keys just ahead of it, also through a leader's death and beside deletions of 5,000 keys at a time. No old value followed a writer's change, and each key that was left was named. The large deletions made it eight times slower.
- **No lease ended early** in twelve kinds of fault, with 108 leases of 2 to 10 s in each (36 on a single node). Held leases were lost only at followers that were themselves paused for 8 s while the leader served, as with v0.4.0.
- **512 MiB nodes** peaked at 297 MiB for 50,000 renewed leases, 254 for leases that come and go, 89 for signing in, 157 for contended compare-and-sets and 276 for 4,000 short leases a second.
- **120,000 rights** took level times in each shape, with 2,000 watches open: one role (309 MiB), one user with a role for each (401 MiB), and many users of one role (301 MiB).
- **Roles that v0.4.0 stored** verified and replayed after a crash. 6,000 random changes across the upgrade gave the answers and the policy of a cluster that stayed on v0.4.0. The comparison of rights with etcd passed.
- **100,000 leases** were gone 2.05 s after the last was due, on four cores, and another client's p99 was 89 ms. With the leader killed midway it was 2.0 s. Three runs whose cores were taken by other work needed 6 to 12 s.
  A single 512 MiB node without voters took 5.5 s. Three earlier runs of that were given up, since the grants alone took too long.

The faults were run again after the last fix, first as 27 clusters at once on six cores. No lease ended early and no time was wrong. But restarts took three times as long, holders that were tied to one node lost their leases
in seven kinds of fault, and one lease ended 24 s late. Those logs were not kept, so the cause is not shown. Four at a time, the results were as above, and no lease that was renewed after a fault ended over 2.6 s late.

## Left

- Deleting a role takes time in proportion to its users or permissions, inside one step of every node. One pass over the users brought 120,000 from 0.51 s to 0.17 s; as many permissions take 0.4 s.
  Leaving the memberships behind as stale would make it constant, but would add a lookup to every check of a right. `TestDeletingARoleTakesNoMoreWorkForManyUsersThanForFew` is marked.
- If a leader's wall clock jumps between the very two entries between which its `Clock` catches up, the lookup can be off by the stall. That is about 3 s while the bucket takes puts, which is within what 930 allows a clock.

## The test of a jumping clock

`TestRestoreByTimeIsExactDuringAndAfterAJumpOfTheLeadersClock` failed a fourth time, and not for load. It set the jump 5 s ahead and then started the node, but a first start runs `cairn init`, which takes 4 s at the emulator's default latency.
So the node started inside the jump, and `--time` rightly refused. The cluster is now made before the time is chosen. Its limits, timing and writes are as they were, and it passes.

**A second reader finds it as strict.** The five seconds, the three of the jump, the writes and the demand for the exact revision at every time are untouched, and a refusal still fails. `Prepare` runs the same `cairn init`, once, and never had the jumping clock.
The test is older than `cairn init`, so this gives back the writes before the jump that it was written with. A start inside the jump was an accident and no claim of it. The other user of `startJumping` chooses its times later.
One weakness is older than the change: nothing demands that a write falls inside the jump, so a node that took over 8 s to be ready would test less.

## A second reading of the tests that those changes touched

| test | verdict |
|---|---|
| `TestATimeThatTwoLeadersHaveStampedIsRefused` | Stricter: the exact revision for a refusal. |
| `TestATimeAfterTheStampsWentBackIsNotRestoredWronglyInSilence` | Stricter where it matters: it allowed a wrong state with a warning, and its heir allows none. It also wanted an answer after a takeover with right clocks, which the simulation's story of a failover now checks. Its 5 s of error became 8 s. |
| stamps-1's and audit-5's tests | Moved or unmarked, and otherwise the same. |
| The two stories about wrong clocks, on `timedPlan` | As strict. The store agrees with the wrong clock, so they are not passed by a refusal. But **random seeds write no timing**, so only three stories exercise it. |
| The entries of cmd/cairn's, backup's and archivetest's histories got a timing | Their assertions are the same. |
| undo's two tests | Stricter: no revision may show the value, and the key is left alone where it was deleted again. |
| auth's `after` no longer passes through whole roles | As strict: that is the path that nodes take now, and a property test compares the two. It draws more roles. |
| Four checks that nothing of a lease is left | As strict together. One now reads a count, and another requires the whole index to be empty. |
| tally-8's test | The old case is unmarked and unchanged, and what is left has a marked test of its own. |
| stops-1's and quorum-5's tests, and two planted mistakes | Unmarked, or the same mistake in new words. |

Two promises are narrower, and the manual says both. `--time` refuses history from before the upgrade. A clock that is wrong by under 2 s, or 5 s with a slow store, shifts its result without a word.
