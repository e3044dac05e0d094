# The promise check, repeated after the fixes: 2027-01-05

Someone who wrote none of the code listed the promises, ran the fault stories, and read the tests that had been changed.
**Three stories failed, of which one is mended, and not every story fitted at full size.** No record that was judged showed a lost write, a stale read or a missed event.
No story was run again after it failed, except once after its fix.

## What ran

    go test ./test/faults -v -run '^NAME$' -full -seed 9119 -older BUILD_OF_1753ed3
    go test ./test/sim -run '^TestSeeds$' -timeout 0 -first 9100001 -seeds 20000

Both ran at ec595a2, and all 20,000 seeds passed. The slow bucket's story ran first, with none of these beside it. The others ran three at a time,
on 32 cores that were shared with other work at a load of up to 117, so not all kept up 3,000 writes a second.
The rows marked 3ab5494 ran after the last fix to the memory budget, and with the mix as it is mended below. The commits between the two also
hold the proxy to eight processors, which only the run after the fix had.

| with `-full` | records | confirmed writes | outcome |
|---|---|---|---|
| `TestSlowBucketHoldsUpNoWriteAndItsUnflushedTailSurvivesTheLeader` | 1 | 400,256 | passed |
| `TestFullDiskStopsNoOtherNodeAndMendsWhenThereIsRoom` | 2 | 141,675 | passed |
| `TestAStoreAtItsQuotaRefusesOnlyWhileItIsFullThroughFailovers` | 1 | 86,335 | passed |
| `TestRollingUpgradeAndDowngradeFailNoRequestOnTheNodesThatStayUp` | 1 | 224,232 | passed |
| `TestLeaderPausedPastItsLeaseCommitsAndUploadsNothing` | 1 | 114,495 | passed |
| `TestLeaderWithALongTimeoutUploadsNothingAfterAShorterPause` | 0 |  | passed |
| `TestWritesThatQueueForASlowLinkToTheBucketSurviveFailovers` | 1 | 85,492 | passed |
| `TestNodesKilledWithReallyFullDisksKeepEveryPromise` | 1 | 80,663 | **failed** |
| `TestRoutesRideOutARandomMixOfFaults` | 1 | 1,825,870 | **failed** |
| `TestRoutesRideOutACutThatOnlyTheySee` | 1 | 84,995 | passed |
| `TestATokenOutlivesItsSignerAndCannotBeMadeFromTheBucket` | 0 |  | passed |
| `TestRoutesWithTLSAndUsersRideOutAPausedLeader` | 1 | 80,900 | passed |
| `TestSignedInClientsRideThroughAnUpgradeThatEndsForgedTokens` | 0 |  | passed |
| `TestRandomMixOfFaults` | 5 | 1,156,820 | passed |
| `TestRoutesRideOutARollingUpgradeAndDowngrade` | 1 | 391,824 | passed |
| `TestSmallNodesKeepEveryPromiseWithinTheirMemory` (3ab5494) | 1 | 114,852 | passed |
| `TestRoutesRideOutTheLossOfTheirNode` | 6 | 619,257 | **failed** |
| `TestRandomMixOfFaults/bucket_mode` (3ab5494) | 1 | 182,126 | passed |
| `TestALargeDeletionIsWholeOrAbsentThoughItsLeaderFails` (3ab5494) | 3 | 448,013 | passed |
| `TestRoutesRideOutTheLossOfTheirNode/isolate_leader` (after its fix) | 1 | 74,398 | passed |
| `TestKillingOrStoppingAProxyLosesNothing` | 1 | 52,780 | passed |
| `TestAllNodesKilledAtOnceReturnWithTheirDisks` | 1 | 127,331 | passed |

That is 22 runs, with 31 records, 6,292,314 confirmed writes and 163 million events.

**These 27 did not fit at full size.** They ran at the small size, with the same flags otherwise, and passed, with 57,472 confirmed writes:

- `TestDisksThatTheLogFilledDuringAnOutageMendByThemselves`
- `TestSlowLinksBetweenNodesCostTimeButNotTheLeader`
- `TestGarbageOnEveryPortDisturbsNoClient`
- `TestAKeyLeaseExpiresWhileWritesOutrunTheBucket`
- `TestEmptyNodeGetsPastADamagedChunkWhileOthersHoldTheData`
- `TestWritesThatAnOverloadedLeaderTurnsAwayNeverApplyThoughItDies`
- `TestLeaderPausedWithinItsLeaseCommitsNothingAndServesNoStaleRead`
- `TestALinkToTheBucketThatIsSlowerThanTheWritesStillFlushesThem`
- `TestWithoutTheBucketWritesStopWhenTheBacklogFillsAndReadsGoOn`
- `TestThisBuildFindsTheOlderBuildsBucketSound`
- `TestRollingRestartFailsNoRequestOnTheNodesThatStayUp`
- `TestEachBuildServesEveryKindOfRequestUnderTheOther`
- `TestDamagedObjectIsNamedAndNeverServed`
- `TestLeaderHearsOfDamageThatOnlyAFollowersReadMeets`
- `TestEachBuildTakesOverFromTheOther`
- `TestReadOnlyNodeFollowsALiveClusterThroughFailovers`
- `TestAllNodesKilledAtOnceSurviveOneRolledBackDisk`
- `TestLosingAMajorityOfDisksStopsWritesUntilTheyReturn`
- `TestWithoutTheBucketWritesStopWhenTheLeaseLapsesAndReadsGoOn`
- `TestRestoreFromALiveClusterHoldsExactlyTheKeysOfItsRevision`
- `TestCopyOfALiveBucketServesAnExactPrefixAndIsLeftUntouched`
- `TestReplicasChangeAfterACleanStopAndNotBefore`
- `TestMajorityTakesOverFromALeaderThatIsCutOff`
- `TestNodeWithADamagedLogRebuildsItself`
- `TestClusterShrinksToOneNodeAndGrowsBack`
- `TestKilledNodeLosesNothingAndVotesAgainFromAnEmptyDisk`
- `TestCleanlyStoppedClusterReturnsFromTheBucketAlone`

## The failures

**`TestRoutesRideOutTheLossOfTheirNode/isolate_leader`: a watch through the proxy was refused with `no leader`.** This was a bug in the product. A watch from the present
needs a leader to say where it begins. One reached the old leader as it stepped down, and was refused, and the proxy passed that on as the node's last word. The proxy left the node
0.7 s later. Package `client` shares that code. A node now ends a resumable stream in that case, so that the watch is asked for again.
`TestAWatchThatNoLeaderVouchesForIsAskedForAgain` in `internal/server/proxy` failed before the fix. A node of an older build still refuses such a watch.
The story's five other parts passed. This part also fell behind before its fault, and took 114 s where the others took 31 to 37.

**`TestRoutesRideOutARandomMixOfFaults`: the proxy's busy watch stream did not reach a write within two minutes.** It stood at revision 1,347,594, short of 1,351,147.
The story was behind before its first fault, which came after four minutes and was the only one of ten that it reached. Writes never paused for more than 256 ms.
The node had 113 of its 136 watchers lagging, and had sent 62 to 76 GB on each of three client connections, or about 200 MB a second. Data was waiting
unread in the sockets of both the proxy and the test's own process. So the likely cause is that the readers were short of processor time, as
[had been seen before](../150-checking-the-proxy-and-the-client.md#the-runs). That is not proved, and a limit on what one connection through the proxy can carry
is not ruled out. It is not mended.
Its record has no verdict. The story stopped before its last flush, so the history lacks the last 4,901 revisions. Each objection that `witness check` printed
was about those, but it prints only the first few of each kind.

**`TestNodesKilledWithReallyFullDisksKeepEveryPromise`: `writesApplyWholeAndOnce` found no cause for revision 61,968.** At full size the story puts 400 MB under one key
lease. Its deletion was rightly refused, since one revision may delete only 256 MiB. The lease then expired over two revisions: 5,365 keys of 268,405,585 bytes
at 61,968, and the other 2,665 at 61,977. [The list of differences](../../docs/guide/compatibility.md#differences) already said so at 1753ed3, but promise 6 and the checker
said that a lease's keys always go at one revision. No other check objected. Promise 6 now states the exception. The story and the checker are unchanged, so
**it will fail again with `-full`** whenever that batch is filled. Either a lease must be kept from growing so large, or the checker must
allow a part only when one more key would pass the bound.

## Promises that no record checks

The five promises of the README, and promises 6 to 9 of [the guarantees](../../docs/guide/guarantees.md), each have a check and stories. These have less:

- Eight stories keep no record, though the guarantees said that all do: the two on slow links, the key lease under a full backlog, the disks that the log filled,
  the leader with a long timeout, the two on tokens, and the damage that only a follower's read meets.
- A lost or rolled-back head, wrong wall clocks, and hostile clients have their own tests in `test/recovery` and `test/abuse`, without the recorded load or a failover under it.
- Through the proxy and package `client`: `Lock`, `Campaign`, `Observe`, `RangeStream`, fragments, the gateway, the member list, changes to users, and whose identity a call has.
- The proxy and package `client` never meet the quota, a small memory or a slow link, nor five nodes, learners or bucket mode.
- `NOSPACE` is checked for truth only in a story that sets a quota, and the quota's bound on the number of keys is only in `test/e2e`.
- Every promise of time, such as under a second for a dead machine, and the HAProxy recipe are left to the benchmark. So are 600,000 keys and 50,000 watchers.

`test/compat`, `test/abuse`, `test/recovery` and runs on separate machines were no part of this check.

## The tests that had been changed

Each mistake was planted with `go test -overlay`, and was caught.

| test | verdict | planted mistake |
|---|---|---|
| The mix's choice of its victim | **Slightly weaker, and mended.** The draws and the victim are the same, but no leader had to say that it led once the bucket misbehaved. That is required again, except with neither voters nor the bucket. | None: by reading. |
| The log's crash tests | As strict as at first. | Any error is taken for a full disk. |
| `TestKeeperDeletesOnlyWhatNoHeadCanName` | As strict. | It deletes its own chunk beyond the tip; keeps a deposed leader's; deletes a later epoch's. |
| `TestTheRequestsKeptAreBounded`, and the flood without users | As strict, at the new bound. | Requests are not bounded by count; grants without users are not bounded. |
| `TestATokenLastsUntilItsReasonEnds` | As strict. | A legacy token's caller has no fingerprint. |
| The watch seeds | Stricter: every seed runs with the default, and half again with small plans. | An oversize revision's events are not sorted. |
| `TestAPlanIsBounded…` | As strict: its watchers only gained a stream. | A plan may be twice as large. |
| The floods' harness | As strict: the send buffer is whole again, and batching only sends faster. | None: by reading. |
| The mistake of a write that loses its place | Rightly given a new story. The old story is unchanged, and no longer catches it. | That one, and a leader that forgets a write's age. |
| `NOSPACE` counted as refused | Stricter: an unknown outcome might have applied, and a refused one may not. | None: by reading. |

## Repeated after the last changes to failover

A second person who wrote none of the code ran the stories of the proxy and package `client` at f6cd7d7, once each. **None failed.**

    go test ./test/faults -v -run 'Routes|AProxy' -parallel 2 -older BUILD_OF_1753ed3
    go test ./test/faults -v -run '^NAME$' -full -seed 9119 -older BUILD_OF_1753ed3

At the small size all 11 passed, with 21,664 confirmed writes and 333,790 events. Seven fitted at full size. The mix had the machine to itself, and the others ran two at a time.

| with `-full` | confirmed writes | outcome |
|---|---|---|
| `TestRoutesRideOutARandomMixOfFaults` | 265,868 | passed |
| `TestRoutesRideOutTheLossOfTheirNode/isolate_leader` | 76,908 | passed |
| `TestRoutesRideOutTheLossOfTheirNode/pause_leader` | 69,363 | passed |
| `TestRoutesRideOutTheLossOfTheirNode/kill_leader` | 76,276 | passed |
| `TestRoutesRideOutACutThatOnlyTheySee` | 77,150 | passed |
| `TestRoutesRideOutARollingUpgradeAndDowngrade` | 249,892 | passed |
| `TestRoutesWithTLSAndUsersRideOutAPausedLeader` | 71,183 | passed |

The three losses of a follower and `TestKillingOrStoppingAProxyLosesNothing` did not fit. No other story was repeated, so the failure with really full disks stands.

**The mix's earlier failure also stands, and is not mended.** It was run once more, with the same seed, only to learn the cause. With about half of the processors or more idle,
it reached its first fault in 6 s instead of four minutes, and went through all ten in 100 s. That supports starvation as the cause, but does not prove it:
the code had changed too, and this run does not show that a watch which is far behind the proxy catches up.

These were read as well:

- **f6cd7d7, 0714a2b, a77524b and `internal/replication/protocol/liveness.go`:** nothing was found that could give a wrong answer. Two sentences of the clients' guide were untrue, and have been corrected.
  Since a77524b a watch from the present waits for a leader without limit: in a trial through the proxy it still waited after 70 s, where the guide said 30. And `no leader` is passed on after three attempts, which need not be at three nodes.
- **172098e, the change to the mix:** it is as strict as at 1753ed3 but for one case. In bucket mode with the bucket gone, a leader must say that it leads before the outage, and no longer during it.
  The old test was wrong there, since a leader of 1753ed3 also stops saying so by design. The draws, sleeps and checks are the same.
