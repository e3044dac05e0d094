# copies-1 to copies-9: Holes in the fixes of copies and keys

**Found by** an independent test of those fixes, with real processes. The last was a lead from a test of the operator's tools.

| id | how it showed | cause | fix |
|---|---|---|---|
| copies-1 | Running nodes joined a copy that had been adopted and recovered. | A recovered head was [not checked](bug-outages-P1-a-start-on-a-copy-deleted-the-backlog.md), and a node that starts over takes any identity. | The node halts, unless the new identity lists its endpoint and is younger than its own last head. To halt then too stopped a node that had slept while its own prefix was put back, adopted and rebuilt. |
| copies-2 | Beside nodes of 13136ef0, a new endpoint was never admitted. | They read no [applications](bug-moves-6-a-live-replica.md). | A record says whether its process does. A leader that does not is called instead: it answers only once it has read the caller's key in its own store. At first its put of the head sufficed, but that reaches a replica too, and two clients then won one compare-and-set. |
| copies-3 | After a rollback to 13136ef0 and a change of key, the [spare key](bug-known-N5-one-bad-bit-dropped-the-backlog.md) stayed under the old one. | That release did not know the file. | It has a name that the release deletes. |
| copies-4 | In a mixed cluster a lagging node's [last copy](bug-drills-1-the-last-copy-of-a-deposed-leader.md) had the highest number. | Only its name had an epoch. | Beside a leader or a voter of 13136ef0, a node numbers its file as they do, by the last revision that it has shown. |
| copies-5 | A start with the wrong key file deleted a log that had lost its manifest. | A wrong key counted as a lost spare. | The start fails. The spare has a checksum, which tells damage from that. |
| copies-6 | An original that had been written over could be moved to a third store. | [The closing](bug-moves-10-a-closed-original-in-use.md) named no endpoint. | It does. |
| copies-7 | Nodes stayed halted when their endpoint led home again. | They kept the marks of the copy's records. | Those records do not reach the protocol. |
| copies-8 | A recovery named the old key first, and [no node started](bug-answers-4-a-restart-follows-an-edited-head.md). | It went by the order of its own file. | It [refuses such a file](bug-last-2-a-recovery-names-a-retired-key.md). |
| copies-9 | Restores from the old and the new home had separate ledgers. | There was none to move. | A move makes one. |

**Cost.** A cluster's first block of revisions gets its end at a move too.

**Left.** A node that has halted at a copy still writes its record there. One that has read an exact clone's records stays halted until it is restarted.

**What failed for copies-7.** A clone's records have the cluster's own identity. So a node was made to read the head whenever a record told of a leader that it had not met, and to withhold such records while it refused that head.
`TestNodesThatHaveMetACloneGoOnAtHomeWithoutARestart` then passed four runs of six. In one, the endpoint led home while a node read the clone's chunk, and the nodes took that for damage to their own bucket and were never ready.
With that read kept apart, a clone's mark still reached a node in one run of five, by a way that was not found. The change was dropped: it withholds evidence of a second branch, and saves only a restart.

**What is left of copies-4.** Until the upgrade ends the files rank as in 13136ef0, so if the leader saved none, the highest may lack its last writes. A node that was cut off before a rollback still writes the epoch.

**What is left of copies-1.** At first the endpoint alone decided, so nodes joined a drill's copy that had their own URL in another network. A head that was put after the adoption shows that the two existed side by side.
That compares a leader's clock with a store's. If the leader's is ahead by more than it took to put a prefix back, a running node needs a restart.
If the nodes have been without their bucket since before the adoption, two runs look alike to them: their own prefix was put back, adopted and recovered without them, or a copy was, and the name now leads there.
In both an operator has given them up at their own URL.

**A second reading** found that the runs do look alike, but that a node need not join in either: a halt is safe in both, and costs the first a restart.
So a node now halts if it has confirmed writes that its own bucket lacked, unless the new history is shown to have them. It goes on, with all of them, once the name leads home.
One whose bucket has all its writes still joins the copy, as the node of `TestANodeThatSleptWhileTheWholeBucketWasPutBackAndRebuiltStopsNoOther` must. It then answers from the copy's history.
`TestNodesWhoseBucketHasAllTheirWritesRefuseACopyThatWasAdoptedAtTheirURL` is marked. To close that too, the sleeper would have to be restarted.

**The name led home during that check,** in the first run of the fix. The copy's chunk was then missing, the node took that for damage to its own bucket, and no node was ready again.
At a clone the unproved head would also have been taken, which may be the way that was not found for copies-7. The check now reads apart from the node's own archive, and takes no unproved head that the bucket has ceased to have.

**Tests.** `TestAHeadIsNotTakenIfTheEndpointLeadsHomeWhileItsHistoryIsRead` in internal/node.
In test/recovery, `TestRunningNodesRefuseACopyThatWasAdoptedAtTheirURLDuringAnOutage`, `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed` and `TestARecoveryRefusesAFileThatHasARetiredKeyFirst`.
In internal/storage/archive/identity, `TestALeaderThatAdmitsNobodyShowsANewEndpointByItsAnswerAndNotByItsPuts` and the last two of closing_test.go.
`TestOnlyTheRecordsOfAnotherHomeAreKeptFromTheReplica` and `TestOnlyANodeInTheSameStoreIsAnsweredItsGreeting` in internal/node, and `TestAStartWithTheWrongKeysLeavesALogThatHasLostItsManifest` and `TestAnEarlierReleaseLeavesNoFileUnderAKeyThatItRetires` in internal/storage/wal.
`TestALaggingNodesLastCopyHasALowerNumberThanOneOfAnEarlierRelease` in internal/node.

**copies-1 is fixed since.** A running node never joins a bucket that has another identity, whatever it holds. It halts and asks for a restart, or goes on once the name leads home. That deletes the comparison of a leader's clock with the store's.
The cost is the one that the second reading named: a node that slept while its own prefix was put back, adopted and rebuilt must be restarted.

`TestNodesWhoseBucketHasAllTheirWritesRefuseACopyThatWasAdoptedAtTheirURL` is no longer marked. `TestANodeThatSleptWhileTheWholeBucketWasPutBackAndRebuiltStopsNoOther` demanded the opposite of a run that looks the same, so both could not pass.
It now demands that the sleeper asks for a restart, and serves after one. Its other claims are as they were: the sleeper stops no other node, and every key is kept.

**A copy's chunks could halt a node for good.** `TestARunningNodeKeepsABacklogThatTheHeadOfACopyHasPassed/adopted` failed once by chance. Back at home, all three nodes stayed halted, since "a later head had epoch 5", which only the copy ever had.
The logs do not say by which way that mark came, and there were three. The looks for a later leader's chunks and indexes never asked whose bucket they had read. The copy's records were passed on if the read of the identity failed, or if the endpoint led home just before it.
Now each look that finds such a sign reads the identity, fails unless that is the node's own, and is then made again. A look that finds nothing, as in an ordinary takeover, costs what it did.
`TestOnlyAChunkInTheNodesOwnBucketShowsALaterLeader` and `TestACopysRecordIsKeptFromTheReplicaThoughItsIdentityIsNotRead` in internal/node fail without that.

## Second reading

`TestANodeThatSleptWhileTheWholeBucketWasPutBackAndRebuiltStopsNoOther` is as strict as it was about safety. Its workload and timing are unchanged, another node must still become ready beside the halted sleeper, and every key must be kept with its revision.
It gives up one claim, that the sleeper rejoins by itself, and demands the advice and a working restart in its place. A pause and an outage can fall in either run, so a node cannot tell this one from that of copies-1, in which joining is wrong. The changelog has the step.
