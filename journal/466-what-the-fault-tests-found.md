# What the fault tests found

These records stood in the guide to the guarantees up to v0.2.0, and are kept as they were.

## On other machines

The witness of test/faults can record any cluster while something else breaks it.
It has been done with each node, the emulator and the witness on a virtual machine of its own, at about 3,000
confirmed writes a second (`--value-bytes 2000 --watchers 16`). Packets were really dropped, and a power cut really
lost what was not synced. [The journal](66-faults-on-separate-machines.md) has the schedules.

| commit | voters | faults | recorded | outcome |
|---|---|---|---|---|
| 2ddcf69 | 5 | partitions, also one-way; pauses; power lost by two, silently, and four times by all; two machines destroyed and replaced; slow disks; clocks jumping up to an hour apart | 1,159,343 writes, 27 million events, 18 epochs | Every promise held. The witness itself needed help to finish: see the journal. |
| cb5f630 | 3 | the same kinds, to one node or all; the bucket cut off; packets lost, repeated and reordered | 591,683 writes, 8 million events, 10 epochs | Every promise held. |
| bfd5216 | 5 | a shorter plan of the same kinds, with power lost by all during a three-way partition, and the leader's disk emptied | 386,935 writes, 12 million events | Every promise held. |
| 3a5f33f | 5 | that plan again, after two changes to the protocol | 333,878 writes, 10 million events | Every promise held. |

## Bugs that these tests found

| bug | guarded by |
|---|---|
| The watch hub had no logger, and reads logged nothing, so a damaged chunk never reached the operator. | `TestDamagedObjectIsNamedAndNeverServed` |
| A watch that met a damaged chunk was told that all history was compacted, which was false and hid the object's name. | the same, by `compactionIsExplicit` |
| A node with an empty disk never got past a damaged chunk, though the leader held all the data: nobody told the leader. | `TestEmptyNodeGetsPastADamagedChunkWhileOthersHoldTheData` |
| A late put by a node's previous process overwrote its record, and peers refused the node for good. | test/sim: `TestARecordOverwrittenByALatePutIsRepaired` |
| A follower withdrew its petition by accident, so a leader that could not be heard never gave way. | test/sim: `TestALeaderThatCannotBeHeardGivesWay` |
| One hung upload stopped all flushing until it timed out, and caused a needless hand-over. | test/sim: `TestAHungUploadDoesNotStallFlushing` |
| A stopping leader kept handing over to a node that was staying out, with three seconds of no writes each time. | test/sim: `TestALeaderThatGaveWayCanBeHandedTheLeaseAgain` |
| Every node waited three seconds for a named successor that was plainly dead. | test/sim: `TestNobodyWaitsForASuccessorThatIsDead` |
| Under a leader of v0.1.0 a newer follower could not renew key leases, so a slow upgrade would have let them expire. | `TestEachBuildServesEveryKindOfRequestUnderTheOther` |
| `cairn verify` called a snapshot damaged if another build had written it in another version. | `TestThisBuildFindsTheOlderBuildsBucketSound` |
| A relay that fell silent while nothing was written cost its learners their leader, and could cause a needless takeover. | test/sim: `TestARelayThatFailsWhileNothingIsWrittenDeposesNobody` |
| Streams between nodes gave up after 2 s of silence, so a longer `--leader-timeout` did not keep a paused leader. | test/e2e: `TestAPauseShorterThanTheLeaderTimeoutDeposesNobody` |
| Each page of a list of the past fetched the same blocks again, which took 3 s a page without a cache. | internal/storage/history: `TestTheLaterPagesOfAListOfThePastDoNotFetchItsBlocksAgain` |
| A follower that could not hear its leader was made a voter again, and deposed it. | test/sim: `TestAFollowerThatCannotHearDoesNotWinItsVoteBack` |
| When the nodes were starved of CPU, the proxy and package `client` left one after another, and sent every call again each time. | internal/failover: `TestAPoolThatKeepsLeavingLiveNodesWaitsLongerUntilItIsCalm` |
| A write whose repeat was plainly refused was called unknown if the cluster took two seconds to confirm that. | client: `TestARefusalIsNotCalledUnknownBecauseTheClusterIsSlow` |
| The proxy and package `client` passed on `no leader` to a watch that reached a leader just as it was deposed. | internal/server/proxy: `TestAWatchThatNoLeaderVouchesForIsAskedForAgain` |

Reading the code found these, which no story had reached:

| bug | guarded by |
|---|---|
| A node with too many writes waiting answered `Resolve` with "never applied" without asking the leader, and refused repeats of writes that may have applied. | `TestAnOverloadedNodeSaysNothingOfEarlierCopies` in internal/server/etcdapi |
| Chunks were cut by the size of their entries alone. A second of deletions could put gigabytes of previous values in one, whose upload would time out at every try. | `TestSmallWritesOverLargeValuesMakeNoHugeChunk` in test/sim |
| A node that stopped while its keeper was compacting could wait for itself for ever. | `TestACallThatOutlivesItsMemberEnds` in internal/node |
| With `--max-request-bytes` above the largest frame, one request broke a follower's stream to the leader at each retry. | `TestARequestLimitBeyondWhatANodeCanForwardIsRefused` in internal/node |
| Through the proxy or package `client`, a late copy of a `Campaign` overwrote what its winner had since proclaimed. | `TestALateCopyOfACampaignChangesNothing` in internal/failover |
| The proxy ended a quiet stream, or a wait for a lock, that had to move several times in a minute. | `TestACallThatWaitsByDesignOutlastsAnyNumberOfFailovers` in internal/failover |
| The proxy kept every large request of a caller that read no answers, and all the padding of a watch's request. | `TestACallerThatReadsNoAnswersIsMadeToWait` and `TestAWatchKeepsOnlyWhatItTakesToResumeIt` in internal/failover |
