# The promise check, after large values left the heap: 2027-01-05

Someone who wrote none of the code listed the new promises, ran the fault stories, and read the tests that had been changed.
**The first story failed, and the check stopped there so that it could be mended.** A second person [repeated the check after the fix](#the-check-repeated-after-the-fix).
**That story then passed, but another failed in much the same way.** After a second fix, a third person [ran five stories](#the-check-repeated-after-the-second-fix), and all passed.
One was slow to end, which is not explained, and [a story failed twice in CI](#a-failure-in-ci). No record showed a wrong answer or a lost write.

## What ran

Commits are named by their subjects. The runs had 10 of 32 cores, which they shared with other work, at a load of 14 to 129.

| story and flags | commit | confirmed writes | outcome |
|---|---|---|---|
| `TestValuesThatAreNotAtHandComeLateButRight`, `-full` | archive, history: release a snapshot's values as their parts are written | 88,124 | **failed** |
| `TestRandomMixOfFaults/3_nodes`, `-full -cold` | the same | | ended after its tenth fault, with no verdict |

## The failure

**Watchers that wanted previous values got about 25 revisions a second, and did not catch up in two minutes.** The writes came at 4,000 a second.
On all three nodes those streams fell behind within the first seconds, before any node was killed. They were compacted, began again at revision 19,835, and
reached 22,500 to 23,400 of 88,474. The watches without `prev_kv` on the same streams were held up with them. On a stream of its own such a watch
covered the same history in 6 s, so the cause is not a lack of processor time. All the checks were then run on the record, and none objected.

The streams moved about once a second. The code suggests why: a stream fetches the missing values of what is in its outbox, sends that, and only then learns what it needs
next. So it gets one outbox for each few rounds of requests to the bucket. This happens wherever both the chunk and the node's cache lack the previous values.

## New promises, and what checks them

| promise | under the recorded load | otherwise |
|---|---|---|
| A wiped or rotten cache of values costs time, and never an answer. | `TestValuesThatAreNotAtHandComeLateButRight`, and `-cold` | the simulation |
| A compare of a large value is right. | the same | the simulation, which also has ranges, order and `ignore_value` |
| A write that waits for a value holds up no other. | no | `TestAWriteThatWaitsForAValueHoldsUpNoOther` in `test/sim` |
| Only the streams that want a previous value wait for it. | no | `TestOnlyTheStreamsThatWantAPreviousValueWaitForIt` in `internal/watch` |
| A watch whose previous value is gone ends as compacted. | `watchesAreExact`, `compactionIsExplicit` | `internal/watch` |
| The cache fills again, and a node is ready once it has. | no | `internal/storage/history` |
| A key lease's keys go at one revision. | `writesApplyWholeAndOnce` | `internal/kv/store` |
| The TTL in the answer to a renewal is still true. | no: `keyLeasesLast` counts from when the renewal was sent | `internal/server/etcdapi` |
| A follower that is far behind renews key leases. | no | `TestAFollowerThatIsFarBehindRenewsKeyLeases`, the simulation |
| No watch through the proxy or package `client` goes deaf when connections break. | the bare streams, at a few breaks | thousands of breaks, in `internal/failover` |
| They serve one cluster, leave a node that does not answer, and follow new addresses. | no | `internal/failover`, `internal/server/proxy` |
| They answer a write as a node would, when its user loses permission. | no | `internal/server/proxy` |
| A copy's disk does no harm, `recover` refuses what it cannot prove, and a woken leader notices a rollback. | no | `test/recovery`, the simulation |
| A spare that is too small does not vote. | no | `test/e2e` |

The recorded load never sends `ignore_value`, and compares values only when the caches are being destroyed. It has no story in which the values
outgrow the local disk. [The older gaps](run-2027-01-05-promise-check.md#promises-that-no-record-checks) remain.

## The tests that had been changed

| test | verdict | planted mistake |
|---|---|---|
| `test/faults/truth` | As strict. An omitted previous value must match a written one by revision, size and checksum, and is then compared with the model as before. | None: by reading. |
| The model's compare of values | As strict. It had not been tried against etcd. Now it is, and etcd agrees. | The two lies in `check_test.go`. |
| `verify` in `internal/watch` | **Weaker, and mended.** In any test, a stream that compaction overtook was excused all that it owed. Only the random histories now allow that, and they resume its watches and check the rest. | None: by reading. |
| `TestALostPreviousValueEndsOnlyTheWatchThatNeedsIt` | As strict. It still lists every response, and now forbids a notice that it had required. | None: by reading. |
| `TestDeletingMostOfTheDataAtOnceFitsInMemory` | Stricter. The old load has a lower bound, and small values have a story of their own. | Its three, all caught. |
| `TestAFollowerWithNoRoomForTheWrites…` | As strict. Its values became small, since large ones no longer take that room. | Its one, caught. |
| The simulation's `sameVersion`, `compareHolds`, `changes` and `checkVerdict` | As strict. The one refusal that is newly allowed must be true at its revision. | Values of one length are taken to be equal: caught. |
| `memory_test.go` and `budget_test.go` in `test/e2e` | As strict about memory, by way of small values. Large ones now meet a quota that the test sets, so these tests do not reach the default one. | None: by reading. |
| `keeper_test.go` in `internal/storage/archive` | As strict. Only names changed. | None: by reading. |
| `loss_test.go` | **Weaker, partly by design.** A rebuild may now refuse a takeover that left no record. It was excused even after a later takeover had left one, and no longer is. | None: by reading. |
| `damage_test.go` | **One case was lost, and is back:** a wrong revision in a snapshot. The rest is stricter. | The case itself. |
| `TestTheLeaderHasTheLastWord`, `TestARepeatWithAStaleToken…` | **Weaker, and mended.** Their repeats gained `prev_kv`, and so missed the new way of answering a plain one. They now send both. | A caller with no token gets another's response. Only a restored case caught it. |
| `TestHaltedNodesDeposeALeaderThatWasCutOff` | Stricter, by one assertion. | Its one, caught. |

## The check repeated after the fix

Every run was at the commit "watch, history: fetch ahead the previous values that a replay's chunks omit", with seed 1, and each ran once.
They ran one after another on 16 of 32 cores. Other work shared the machine: the load was 4 to 13, until it rose to 80 during the last two runs.

| story and flags | confirmed writes | took | outcome |
|---|---|---|---|
| `TestRandomMixOfFaults/3_nodes`, `-full` | 208,879 | 162 s | passed, but slowly: see below |
| `TestRoutesRideOutARandomMixOfFaults`, `-full` | 258,135 | 99 s | passed |
| 44 stories at the small size, `-cold`, with 58 records | 139,678 | 262 s | passed; the six on upgrades were skipped |
| `TestValuesThatAreNotAtHandComeLateButRight`, `-full` | 100,139 | 65 s | passed |
| `TestSmallNodesKeepEveryPromiseWithinTheirMemory`, `-full` | 128,890 | 77 s | passed, with at most 447 of 512 MiB held |
| `TestNodesKilledWithReallyFullDisksKeepEveryPromise`, `-full` | 98,095 | 159 s | **failed** |
| `TestRandomMixOfFaults/3_nodes`, `-full -cold` | 238,583 | 104 s | passed |
| `TestRoutesRideOutACutThatOnlyTheySee`, `-full` | 73,904 | 35 s | passed |

No other story ran at `-full`. An earlier run of the last one had stalled on an overloaded machine, and one pass does not explain that.
`-cold` now tests less than it did, since a node [leaves a disk that keeps losing values alone](../206-replaying-chunks-that-omit-values.md#what-is-left) and keeps them in memory.

### The second failure

**After a node restarted, its watchers got about 47 revisions a second for two minutes.** That used up the time for the closing inspection, which is what the story reported.
`witness check` found that every promise held over the record's 98,451 revisions. The machine was nearly idle meanwhile.

The node's disk was too full to cache values. It restored revision 64,995 from the bucket, and had 5,413 later entries in its local log. Its watchers crawled from
about 65,300 to about 70,600, and then covered the remaining 28,000 revisions in a few seconds. Watches without `prev_kv` were held up by those that shared their streams.
The other two nodes' watchers were not behind.

The slow stretch matches the entries of the local log. They are applied before the cache is filled, and filling it fetches only the values of the present state,
so the node lacks the values that they replaced. Their records are in memory, and a replay fetches ahead only when it reads the bucket. So each stream again fetched one outbox at a time.
A trial test in `internal/watch` confirmed the gap: it overwrote 2,000 keys just after a restart and replayed them from memory, and the stream had to fetch 1,000 values by itself.
That test had no full disk, so any node that applies writes before its cache is warm may be affected.

The first mix ended 108 s after its last fault, where the other two ended within 46 s. It may have met the same delay, but a story that passes keeps no logs.

### The tests that were changed in the meantime

| test | verdict | planted mistake |
|---|---|---|
| `verify` and `verifyResuming` in `internal/watch` | Stricter. The random histories did resume a stream, nine times in one run. | A watch is told of a compaction that it had passed: caught. |
| `TestTheLeaderHasTheLastWord`, `TestARepeatWithAStaleToken…` | Stricter. Neither looks at the revision in the answer to a plain repeat. | A caller who has lost its rights is shown a value: caught. That revision is wrong: caught only by `internal/server/proxy`. |
| `damage_test.go` | Stricter, by the case that came back. | `verify` ignores a snapshot's revisions: caught, by that case alone. |
| `loss_test.go` | Stricter, since it excuses fewer refusals. It passed 300 draws. | None: by reading. |
| `TestDamageCostsOnlyMissesAndHeals` | It asserts all that it did, but is **slightly narrower**: it waits for damaged segments to be dropped before it refills, so a drop never follows a refill. | Values are not verified: caught. A drop makes no marking due: **not caught** by any test of `internal/storage/values`. |

That last test also waits for the values to reach the disk before it stops the cache. It passed 25 times without that wait. With or without it, the test
does not notice a cache that stops without writing what it has in memory, which would cost only misses.

## The check repeated after the second fix

Every run had the code of the commit "history: refill the values that recent records replaced, with the live ones", with `-full` and seed 1, and each ran once.
They ran one after another on 16 of 32 cores. Other work shared the machine, and the load between runs was 10 to 78.

| story | confirmed writes | longest gap between writes | took | outcome |
|---|---|---|---|---|
| `TestNodesKilledWithReallyFullDisksKeepEveryPromise` | 98,585 | 11.5 s | 91 s | passed |
| `TestRandomMixOfFaults/3_nodes` | 207,398 | 3.1 s | 181 s | passed, but slowly |
| `TestRoutesRideOutARandomMixOfFaults` | 263,335 | 2.9 s | 107 s | passed |
| `TestValuesThatAreNotAtHandComeLateButRight` | 96,654 | 3.3 s | 85 s | passed |
| `TestRandomMixOfFaults/5_nodes` | 240,492 | 6.2 s | 123 s | passed |

No other story ran at `-full`, and none with `-cold`. The first is the one that had failed. A story that passes keeps no logs, so we do not know whether a node met the same conditions again.

**The mix on three nodes ended 130 s after its last fault, and we do not know why.** Before the fix that took 108 s, so the fix did not cure it. The other two mixes
ended within 48 and 63 s. That time includes mending and judging the record, but the watchers and the closing inspection are allowed only two minutes, so this story may be close to failing.

### The fix and its tests

Reading the fix found no way to a wrong answer, since it only adds to what is fetched, and every value is checked as before. It has these limits, none of which was measured:

- It needs room in the cache. The replaced values compete with the live ones, and a refill stops at the first that does not fit. Streams then fetch the rest an outbox at a time, as before.
- A node is ready only after its first refill, which now includes the replaced values even if no watcher wants them. `--recent-bytes` does not bound them,
  since a record keeps only their names. So a node that restarts without its values just after a large deletion downloads what was deleted.

| test | verdict | planted mistake |
|---|---|---|
| `TestADiskThatKeepsLosingValuesIsLeftAloneForAWhile` | Stricter. It asserts all that it did, and closes the gap that the second check found. | A drop makes no marking due: caught. |
| `TestARefillAlsoFetchesTheValuesThatRecentRecordsReplaced` | New. It has no full disk and no compaction. | The fix is undone: caught. A refill also asks for what compacted records replaced: **not caught** by any test of `internal/storage/history` or `internal/watch`. |

## A failure in CI

At the commit of the first fix, `TestNodesKilledWithReallyFullDisksKeepEveryPromise` failed once at its small size under the race detector, while the second check's runs
shared the machine. The followers heard nothing from the leader for over 250 ms while the story had the bucket down, and sealed its epoch. Nobody can take
over without the bucket, so writes stopped and the disks never filled. We did not find out whether the leader or the test's relays had stalled.
At the commit of the second fix **it failed again in the same way**, under the race detector, before the third check's runs had begun. Both followers lost the leader in the same millisecond.
**That a stall during an outage of the bucket stops the cluster until the bucket returns is a known fault, and is not mended.**

Both of those runs shared the machine with other tests. One later run of `test/faults` under the race detector passed with the same code, which mends nothing.
In short trials on a saturated machine the leader was deposed in this story in 5 of 12 runs, over three builds that keep large values on the disk. In a second trial it
was in none of six, nor in any of six of the last build before them. So we do not know whether that change made the stall likelier.
