# known-N48: tests that failed by chance on a starved machine

**Found by** runs of all the tests beside other work.

| test | cause | what was done |
|---|---|---|
| `TestTheSurvivorsLogIsKept` | A leader rightly flushes a write whose quorum is late, and the test expected no flush. | It writes until twelve of its values are beyond the bucket, and expects the bucket's real tip. |
| `TestARunningPeerTakesUpANewCertificateKeyAndCA` | The test's single dial made both ends dial back, and the dialler's own stream could replace it before the welcome. | The dialler's transport is held meanwhile. With 200 ms added before the welcome, the test fails without that and passes with it. |
| `TestWithAKeyNoTemporaryFileShowsASecret`, once | It looked for four bytes in 3 MB of ciphertext, which has them about once in 1,400 times. We did not keep that file. | It looks for seven, which 2,900 of its 3,000 keys have. |
| `TestAWatchLeavesADeadNodeForEachReason` | A broken stream could go on elsewhere before the pool had recorded why. | It waits for that reason. Of 24 processes with 250 runs each, ten failed before, and none after. |
| `TestAPIServerRidesThroughLeaderKillsWithoutListingAgain` | Kubernetes drops a watcher that lacks processor time. | CI runs it alone. |
| The full disks, the small spare, the quota, and garbage on every port | At a load of 170 on 32 cores, too few writes were confirmed to fill anything in two minutes. | Nothing. No answer was wrong, and their limits stay. |
| `TestANodeThatStartsWithTooLittleMemoryForTheDataSaysSo`, `TestClientsKeepToTheirZoneLeaveItWithItsNodeAndComeBack` | Under the race detector at a load of over 200, the first one's puts took all of its two minutes. The second one's streams reached their own two minutes, 72 s into its last wait. | Nothing. |
| `TestRandomMixOfFaults/5_nodes`, once | An outage began while two nodes had yet to restore, and the test then waited for a leader. That build had [quorum-1](bug-quorum-1-ready-before-it-votes.md), by which a round could begin too soon. | That was fixed. It is not proved to have been the cause. |
| The full disks, twice, and the restart in an outage, under the race detector | CI ran three other packages beside them, and nodes stalled for seconds. One leader was sealed out as the outage began, which is [K1](../../docs/known-issues.md). One cluster had gone through ten epochs, and lost its heir while the third node was a guest. Why one watch fell short in its two minutes was not traced. | Under the detector CI runs test/faults alone. Its stories, loads and limits are unchanged. K1 stays open. |
| `TestCairnAnswersAsEtcdDoes`, once | etcd starts a watch before it notes `prev_kv`, and left that out of a replay's first event. | The test reads such a value from etcd, and compares Cairn's with it. It passes with every one taken out of etcd's events. |
| `TestTheHeadOfARecoveryOfVotersIsRefused…`, once, at a load of 250 | A takeover came between its look at the leader and its pause, so it woke a follower. | It wakes the holder of the head that it puts back. |
| `TestRoutesRideOutARandomMixOfFaults`, once | Its pauses, one after another, left a node without a leader for 3 s. Two calls whose own deadlines of under 205 ms then ended were told the cause, as the manual says. The test knew such an end only by the plain words. | That story alone knows both. In the others this refusal still fails the test. |
| `TestWithoutTheBucketWritesStopWhenTheLeaseLapsesAndReadsGoOn`, once, alone under the race detector | The test's own process paused for 0.6 s just before the outage, as its record shows, and with it every link between the nodes. One follower sealed the epoch, which is K1. That the detector caused the pause is likely, and not proved. | CI gives the detector to the nodes, and to that process for one story only. A second reader found no limit, load or seed changed, and called it a mitigation. Races in package `client` are no longer looked for in the other stories. |

A second reader found each change of a test as strict for what it checks, and noted that the mix of faults no longer fails by accident when a node lacks a leader for 3 s. The first could have passed with nothing left to keep, so it also checks that after the kills.

**Stories that fail beyond the seeds that CI tells.** A change to the protocol draws new dice, and can bring such a seed among the first ten.

| story | seen |
|---|---|
| `TestAThrottledBucketDelaysATakeoverByUnderASecond` | One or two seeds in a hundred pass the second, since [N13's fix](bug-known-N13-a-rollback-with-the-records.md) added a listing. |
| `TestOutageSeeds` | About one in a thousand, by [outage-2](bug-outage-2-catching-up-one-chunk-at-a-time.md) or a slow restore of tiny chunks. |
| `TestNodesWithoutALeaderBackOffFromABucketThatRefusesReads` | Seed 27. Not traced. |
| `TestABidderThatHasFollowedAnotherWinner…` | Seed 258, on a halt that is right. Its kill has since been moved earlier, to catch its planted mistake again. A second reader found it as strict on lost writes, but it no longer has the winner answer a read. |
| `TestAFollowerThatCannotHearItsOnlyOtherVoterDoesNotDeposeIt`, `TestALeaderThatLosesItsQuorumConfirmsWritesThoughEachRequestTakesAThirdOfALease`, `TestANodeThatRestartsInAnOutageServesWithoutTheBucket` | A few in a hundred. Not traced. |
