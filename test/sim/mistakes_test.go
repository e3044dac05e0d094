package sim

// A mistake is a bug that is put into the shipped source on purpose, through the
// compiler's overlay, to show that the simulation would catch it.
type mistake struct {
	name  string
	edits []edit
	// The search starts at a seed that once caught it. A change to the protocol
	// or the simulation may move it, and the search then takes longer until -reseed is given.
	seed uint64
	// story catches it instead, where chance would need too many seeds.
	story string
	// search is the test whose seeds are searched, unless that is TestSeeds.
	search string
}

// An edit replaces text that occurs once in a file under internal/.
type edit struct{ file, old, new string }

// searchSeeds bounds the search for one mistake.
const searchSeeds = 20_000

const announceReadsRecords = `l.learnNodes(!a.checked, "", func(final bool, err error) {`

var mistakes = []mistake{
	// Those that a model of the protocol caught.
	{name: "put before sealing", seed: 131, edits: []edit{
		{"replication/protocol/closing.go", "m.sealed, m.source = max(m.sealed, m.epoch, through), nil", ""}}},
	{name: "one seal too few", seed: 858, edits: []edit{
		{"format/head/head.go", "len(h.Voters) - h.Quorum + 1", "max(1, len(h.Voters)-h.Quorum)"}}},
	{name: "no incarnations", seed: 271, edits: []edit{
		{"replication/protocol/closing.go", "h.Voters.Contains(r.from)", "m.sealFor(r.from.Name, &attempt{}).Voter != 0"}}},
	{name: "a takeover changes the voters", seed: 1552, edits: []edit{
		{"replication/protocol/takeover.go", "next.Epoch, next.Holder,", `
			live := head.Voters{m.Self}
			for _, p := range m.peers {
				if m.hasStatus(p, true) && len(live) < next.Replicas {
					live = append(live, p.process)
				}
			}
			if len(next.Voters) > 0 && len(live) >= next.Quorum {
				next.Voters = live
			}
			next.Epoch, next.Holder,`}}},
	{name: "serving before the opening entry is committed", seed: 52, edits: []edit{
		{"replication/protocol/lead.go", "index < l.opening || ", ""}}},
	{name: "the bucket does not win", story: "TestALongerLogThatLacks", edits: []edit{
		{"replication/protocol/takeover.go", "if !m.holdsTip(m.head.Tip) {", "if m.log.last().Index < m.head.Tip.Index {"},
		{"replication/protocol/takeover.go", "r.HoldsTip && ", ""}}},
	{name: "the quorum changes under its voters", story: "TestALargerQuorumLosesNoWriteWhileItsPutIsInDoubt", edits: []edit{
		{"replication/protocol/voters.go", "return nil, l.agreement.replicas", "return wanted, l.agreement.replicas"}}},
	{name: "the leader speaks for its followers", story: "TestOneNodeChangesNoSetting", edits: []edit{
		{"replication/protocol/settings.go", "range asked[1:]", "range asked[:1]"}}},
	{name: "the nodes that are present speak for all", story: "TestOneNodeChangesNoSetting", edits: []edit{
		{"replication/protocol/settings.go", "len(asked) == known", "len(asked) <= known"}}},
	{name: "the first node after a stop sets the replicas", story: "TestOneNodeChangesNoSetting", edits: []edit{
		{"replication/protocol/takeover.go", " && next.Holder == (head.Member{}) && next.Keep == (head.Keep{})", ""}}},
	{name: "no phase with both voter sets", story: "TestTheOldVotersConfirmNothing", edits: []edit{
		{"replication/protocol/lead.go", "held = min(held, l.quorumIndex(l.change.voters))", ""},
		{"replication/protocol/readindex.go", " && (!l.changeInDoubt() || l.vouchedBy(l.change.voters, w))", ""}}},
	{name: "new voters need not hold the log", story: "TestNewVotersHaveEvery", edits: []edit{
		{"replication/protocol/flush.go", " && max(tip, l.quorumIndex(l.change.voters)) >= l.change.through", ""}}},
	{name: "rule c with only r answers", story: "TestNodesThatRestartWaitForEveryVoter", edits: []edit{
		{"replication/protocol/closing.go", "answered == len(h.Voters) && ", ""}}},
	{name: "rule c with old answers", story: "TestAnOldAnswerDoesNotCloseAnEpoch", edits: []edit{
		{"replication/protocol/takeover.go", "a.counter != m.head.Counter || ", ""},
		{"replication/protocol/takeover.go", "m.restore.needed, v.attempt = true, nil", "m.restore.needed = true"},
		{"replication/protocol/leaderless.go", "v.agreedAt, v.attempt = 0, nil", "v.agreedAt = 0"}}},
	{name: "a log is saved as final without a seal", story: "TestAVoterThatIsLeftAloneSavesAFinalLogAndTheClusterGoesOnIfTheOthersReturn", edits: []edit{
		{"replication/protocol/savelog.go", "m.seal(m.head.LastEpoch(), true)", ""}}},
	{name: "rule b without having led", story: "TestAHolderThatNeverLedDoesNotCloseItsEpochAlone", edits: []edit{
		{"replication/protocol/closing.go", "r.from == h.Holder && r.Led", "r.from == h.Holder"}}},
	{name: "a timed read while leaving bucket mode", story: "TestALeaseVouchesForNoReadWhileLeavingBucketMode", edits: []edit{
		{"replication/protocol/readindex.go", "(!l.changeInDoubt() || l.vouchedBy(", "(!l.changeInDoubt() || l.regime() == bucketMode || l.vouchedBy("}}},
	{name: "a lease timed from a retry", seed: 150, edits: []edit{
		{"replication/protocol/lease.go", "p.sendAt = m.now + m.BucketTimeout", "p.sendAt, p.firstSent = m.now+m.BucketTimeout, m.now"}}},
	{name: "a winner whose reply came late leads anyway", story: "TestAWinnerThatHasSealedItsEpochDoesNotLead", edits: []edit{
		{"replication/protocol/takeover.go", " || m.sealed >= next.Epoch", ""}}},
	{name: "an old leader adopts its successor's flushed tip", seed: 469, edits: []edit{
		{"replication/protocol/lease.go", `m.leader.stepDown("another node has written the head")`, `
			m.leader.claimed.tip = max(m.head.Tip.Index, min(v.Tip.Index, m.log.last().Index))
			m.leader.commit()
			m.leader.stepDown("too late")`}}},
	{name: "a follower shows what it loaded from the bucket", seed: 379, edits: []edit{
		{"replication/protocol/restore.go", "m.restore.needed = false", "m.restore.needed = false; m.publish(at.Index)"}}},

	// And some for the checks that those do not call on.
	{name: "rule d without its margin", story: "TestASlowClockDoesNotOutlastATakeoverWithoutVoters", edits: []edit{
		{"replication/protocol/alone.go", "h.Lease+h.Lease/10", "h.Lease"}}},
	{name: "committing on a lapsed lease", story: "TestAnAcknowledgementAfterTheLeaseCommitsNothing", edits: []edit{
		{"replication/protocol/lead.go", "if l.stopped || !l.mayCommit() ||", "if l.stopped ||"}}},
	{name: "a lapse is not counted", story: "TestALeaderTellsOfEachLapse", edits: []edit{
		{"replication/protocol/flush.go", "l.lapsed || !l.leased()", "l.lapsed"}}},
	{name: "a lapse that an earlier put ends is not counted", story: "TestALeaderTellsOfEachLapse", edits: []edit{
		{"replication/protocol/flush.go", "l.lapsed || !l.leased()", "!l.leased()"}}},
	{name: "a lapse is not recorded", story: "TestALeaderTellsOfEachLapse", edits: []edit{
		{"replication/protocol/lease.go", "v.Lapses != m.head.Lapses", "false"}}},
	{name: "a hand-over does not wait for the bucket", story: "TestReadsGoOnThoughTheLeaderIsAskedToHandOver", edits: []edit{
		{"replication/protocol/rehearsal.go", "r.read && l.head.Counter > r.counter && l.landedSent >= r.at", "true"}}},
	{name: "a winner that heard late goes on bidding", story: "TestAWinnerThatHeardLateOfItsWin", edits: []edit{
		{"replication/protocol/lead.go", "m.vacancy = nil", ""}}},
	{name: "a hand-over waits for all but the head", story: "TestALeaderThatCannotPutTheHeadDoesNotHandOver", edits: []edit{
		{"replication/protocol/rehearsal.go", " && l.head.Counter > r.counter", ""}}},
	{name: "a hand-over waits only for a put of the head", story: "TestReadsGoOnThoughTheLeaderIsAskedToHandOverWhileOnly", edits: []edit{
		{"replication/protocol/rehearsal.go", "r.read && l.head.Counter > r.counter && l.landedSent >= r.at", "l.head.Counter > r.counter"}}},
	{name: "an expiry leaves its keys", seed: 31, edits: []edit{
		{"kv/store/decide.go", "&entry.Body{Changes: deletions, ", "&entry.Body{Changes: deletions[:0], "}}},
	{name: "a key stays attached to a lease that it has left", seed: 13, edits: []edit{
		{"kv/store/lease.go", "size); moves {", "size); moves && (kv != old || current == nil) {"}}},
	{name: "a key is attached to a lease that is gone", seed: 31, edits: []edit{
		{"kv/store/txn.go", "s.Lease(id); !alive {", "s.Lease(id); !alive && false {"}}},
	{name: "a repeat that deletes nothing is not fenced", seed: 3747, edits: []edit{
		{"kv/store/decide.go", "fences := identified && ", "fences := identified && !v.Succeeded && "}}},
	{name: "acknowledging before the sync", seed: 2651, edits: []edit{
		{"replication/protocol/light.go", "min(s.matched, m.disk.synced)", "s.matched"},
		{"replication/protocol/lead.go", "index = l.disk.synced", "index = l.log.last().Index"}}},
	{name: "a woken leader uploads before it reads the head", story: "TestALeaderWithALongTimeoutSendsNothingAfterAShortPause", edits: []edit{
		{"replication/protocol/lease.go", "m.stalled = m.now", ""}}},
	{name: "a failed compare does not wait for what it saw", seed: 20, edits: []edit{
		{"replication/replica/decide.go", "through = r.unsealed().Position().Index", ""}}},
	{name: "a repeat takes a new id", seed: 48, edits: []edit{
		{"replication/replica/origin.go", "if id.IsZero() {", "if id.IsZero() || c.attemptsInDoubt > 0 {"}}},
	{name: "an unknown outcome is called a refusal", seed: 37, edits: []edit{
		{"replication/replica/origin.go", "if c.attemptsInDoubt == 0 {", `if c.attemptsInDoubt == 0 || r.Route().Leader == "" {`}}},
	{name: "a resolved request is not fenced", seed: 265, edits: []edit{
		{"kv/store/decide.go", "fences := identified && ", "fences := false && "}}},
	{name: "the key leases' clock runs fast", seed: 40, edits: []edit{
		{"replication/replica/decide.go", "r.clock += min(elapsed, r.ProgressTimeout)", "r.clock += min(elapsed, r.ProgressTimeout) * 9 / 8"}}},
	{name: "a step decides all that waits", story: "TestOverloadLevelsOff", edits: []edit{
		{"replication/replica/line.go", "stepBudget = time.Millisecond", "stepBudget = time.Hour"}}},
	{name: "all callers share one line", story: "TestAModestCallerGoesAheadOfAFlood", edits: []edit{
		{"replication/replica/line.go", "queue.Push(a.caller(), ", "queue.Push(fair.Caller{}, "}}},
	{name: "a write is decided after its time", story: "TestAModestCallerGoesAheadOfAFlood", edits: []edit{
		{"replication/replica/line.go", "return a.Proposal.Claim.IsLate(now - a.since)", "return false"}}},
	{name: "whoever fills the backlog takes its spare room too", story: "TestAModestCallerDoesNotWaitForABacklog", edits: []edit{
		{"replication/replica/line.go", "fair.Limit{Held: spare / spareShare, Cost: spare / spareShare / 8 / fair.BytesPerCost}", "fair.Limit{Held: spare, Cost: spare}"}}},
	{name: "a scan overlooks what has changed meanwhile", story: "TestACompareOfALargeRange", edits: []edit{
		{"kv/store/scan.go", "suspects := sc.changed", "suspects := sc.changed[:0]"}}},
	{name: "a compare of a large range holds up the log", story: "TestACompareOfALargeRange", edits: []edit{
		{"replication/replica/scan.go", "if a.wasScanned || ", "if true || "}}},
	{name: "a crowded line is served in order", story: "TestOverloadLevelsOff", edits: []edit{
		{"base/fair/line.go", "return crowded && ", "return false && "}}},
	{name: "a leader decides a large deletion inside a step", story: "TestALargeDeletionHoldsUpNoStep", edits: []edit{
		{"replication/replica/decide.go", "r.unsealed().Exceeds(&p.Command, r.StepKeys)", "false"}}},
	{name: "a follower applies a large deletion inside a step", story: "TestALargeDeletionHoldsUpNoStep", edits: []edit{
		{"replication/replica/large.go", "len(e.Changes) <= r.StepKeys", "true"}}},
	{name: "a write that a busy leader hands back loses its place", story: "TestAFollowerOffersItsOldest", edits: []edit{
		{"replication/replica/origin.go", "case r.heldOutOfOrder:", "case false:"}}},
	{name: "a leader forgets how long a write has waited", story: "TestWritesThatAreHandedBack", edits: []edit{
		{"replication/replica/decide.go", " - req.Age", ""}}},
	{name: "the leader's own writes take all the room in the backlog", story: "TestFollowersGetAShareOfAFullBacklog", edits: []edit{
		{"replication/protocol/lead.go", "l.now < l.admittedAt+l.queuePatience()", "false"}}},
	{name: "the writes during a restore are dropped", story: "TestAVoterThatWasAwayCatchesUp", edits: []edit{
		{"replication/protocol/protocol.go", "m.app.Defer(m.log.base, m.log.items.At(0).Entry)", ""}}},
	{name: "the writes during a restore are kept without a bound", story: "TestAFollowerWithNoRoomForTheWrites", edits: []edit{
		{"replication/replica/restore.go", "unshelved+d.run.Bytes() > room", "false"}}},
	{name: "the writes during a restore never go to the disk", story: "TestAFollowerWithNoRoomForTheWritesOfItsRestoreCatchesUp", edits: []edit{
		{"replication/replica/restore.go", "d.run.Bytes() > room/shelveShare", "false"}}},
	{name: "a repeat is turned away", story: "TestOverloadTurnsAwayNoWriteThatALeaderMayHaveTaken", edits: []edit{
		{"replication/replica/line.go", "if a.Proposal.Repeat || ", "if "}}},
	{name: "a voter relays from a log that is not the leader's", story: "TestAVoterRelaysOnlyTheLeadersEntries", edits: []edit{
		{"replication/protocol/relay.go", "!m.log.contains(r.Through)", "r.Through.Index > m.log.last().Index"}}},
	{name: "a name that another process has used is not taken back", story: "TestARecordOverwrittenLongAfterTheStartIsRepairedToo", edits: []edit{
		{"replication/protocol/directory.go", "if m.now >= m.reclaimAt {", "if false {"}}},
	{name: "an idle leader's heartbeats are relayed", story: "TestLearnersKeepAnIdleLeader", edits: []edit{
		{"replication/protocol/relay.go", " && (a.After.Index < p.sent || p.received < p.sent)", ""}}},
	{name: "a failed relay is kept", story: "TestALearnerOutlastsItsRelay", edits: []edit{
		{"replication/protocol/routehealth.go", "waited >= 5*l.Heartbeat/2", "waited >= time.Hour"},
		{"replication/protocol/routehealth.go", "case !feedsAny:", "case false && !feedsAny:"}}},
	{name: "a successor deletes the parts of the draft", story: "TestASnapshotIsFinishedThoughEachLeaderIsKilled", edits: []edit{
		{"storage/archive/sweep.go", "case inDraft(h.Manifest, o.Name):", "case false:"}}},
	{name: "a successor writes the draft's last key again", story: "TestASnapshotIsFinishedThoughEachLeaderIsKilled", edits: []edit{
		{"storage/archive/draft.go", "bytes.Compare(keys[0].Key, w.lastKey) <= 0", "bytes.Compare(keys[0].Key, w.lastKey) < 0"}}},
	{name: "the keeper deletes the layers of a snapshot", search: "TestLayeredSeeds", seed: 28, edits: []edit{
		{"storage/archive/sweep.go", "range head.WithLayers(snapshots)", "range snapshots"}}},
	{name: "a snapshot builds on the newest", search: "TestLayeredSeeds", seed: 9, edits: []edit{
		{"storage/archive/due.go", "layers.OtherLine(h.Snapshots)", "h.NewestSnapshot(), len(h.Snapshots) > 0"},
		{"storage/archive/retention.go", "slices.Index(m.Snapshots, other)", "max(slices.Index(m.Snapshots, other), len(m.Snapshots)-2)"}}},
	{name: "a snapshot leaves one revision too many to its layers", search: "TestLayeredSeeds", seed: 4, edits: []edit{
		{"storage/archive/snapshotwriter.go", "kv.ModRevision > w.inherited", "kv.ModRevision > w.inherited+1"}}},
	{name: "a layer's last revision is looked for in the next", search: "TestLayeredSeeds", seed: 7, edits: []edit{
		{"storage/archive/layers/layers.go", "revision <= chain[i].At.Revision", "revision < chain[i].At.Revision || i == len(chain)-1"}}},
	{name: "a successor forgets the layers of the draft", search: "TestLayeredSeeds", seed: 37, edits: []edit{
		{"storage/archive/draft.go", ", Inheritance: w.Inheritance}", "}"}}},
	{name: "the keeper deletes a chunk that is about to be named", seed: 40, edits: []edit{
		{"storage/archive/sweep.go", "return o.Last <= h.Tip.Index", "return true"}}},
	{name: "an inline chunk is folded without being uploaded", seed: 23, edits: []edit{
		{"storage/archive/fold.go", "a.UploadInline(ctx, folded)", "a.UploadInline(ctx, nil)"}}},

	// Those that review found in real clusters, and that the simulation could not then see.
	{name: "a deletion of nothing is resolved as applied", seed: 268, edits: []edit{
		{"kv/store/verdict.go", "v.Succeeded && !v.NoOp && ", "v.Succeeded && "}}},
	{name: "the permit lasts the node's own leader timeout", story: "TestALeaderWithALongTimeoutSendsNothing", edits: []edit{
		{"replication/protocol/lease.go", "min(m.now+permitLength, l.leaseEnd)", "min(m.now+m.LeaderTimeout, l.leaseEnd)"},
		{"replication/protocol/lease.go", "gap < permitLength || ", "gap < m.LeaderTimeout || "}}},
	{name: "the backlog ignores replaced values", story: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
		{"replication/protocol/lead.go", "l.backlogBytes() < l.BacklogBytes", "l.log.bytesAfter(l.head.Tip.Index) < l.BacklogBytes"}}},
	{name: "the recent log ignores replaced values", story: "TestDeletingMostOfTheDataAtOnceFitsInMemory/small", edits: []edit{
		{"replication/protocol/log.go", "l.sizeAfter(base) > size", "l.bytesAfter(base) > size"}}},
	{name: "all chunks are built at once", story: "TestDeletingMostOfTheDataAtOnceFitsInMemory/large", edits: []edit{
		{"replication/upload/queue.go", "return q.inFlight == 0 || ", "return true || "}}},
	{name: "all uploads share the link at once", story: "TestWritesThatOutrunTheLinkToTheBucketAreStillFlushed", edits: []edit{
		{"replication/upload/queue.go", "return q.inFlight == 0 || ", "return true || "},
		{"replication/upload/window.go", "min(max(bytes, k.ChunkBytes/windowMinShare), k.WindowBytesMax)", "k.WindowBytesMax"}}},
	{name: "a full log writes before it frees", story: "TestADiskThatTheLogFilledMends", edits: []edit{
		{"storage/wal/wal.go", "if isFull(err) && l.position(", "if false && l.position("}}},
	{name: "a log does not open on a full disk", story: "TestNodesRestartOnDisksThatTheLogFilled", edits: []edit{
		{"storage/wal/open.go", "if isFull(err) {", "if false {"}}},
	{name: "a full log is emptied before it is flushed", story: "TestAFullDiskKeepsWhatIsNotFlushed", edits: []edit{
		{"storage/wal/wal.go", " && l.position(l.positions.Len()).Compare(base) <= 0", ""}}},
	{name: "a message that is still arriving counts as silence", story: "TestAMessageThatIsSlowToArriveIsNotTakenForSilence", edits: []edit{
		{"replication/protocol/liveness.go", "extend(&m.lostAt)", ""}}},
	{name: "a takeover's fetch has a limit on its whole length", story: "TestATakeoverFetchesOverASlowLink", edits: []edit{
		{"replication/protocol/liveness.go", "extend(&v.attempt.deadline)", ""}}},
	{name: "a follower forwards more than comes back", story: "TestAFollowerForwardsNoMoreThanTheLeadersStreamCarriesBack", edits: []edit{
		{"replication/replica/origin.go", "r.forwardBytes = r.WindowBytes / forwardMinShare", ""}}},
	{name: "writes pile up in the stream to the leader", story: "TestWritesDoNotPileUpInASlowStreamToTheLeader", edits: []edit{
		{"replication/replica/origin.go", " && r.env.Queued(leader) < r.WindowBytes/queueShare", ""}}},

	{name: "a renewal's reply waits behind the entries", story: "TestAFollowerThatIsFarBehindRenews", edits: []edit{
		{"replication/replica/decide.go", "r.env.SendAhead(", "r.env.Send("}}},
	{name: "a follower that restores holds renewals back", story: "TestAFollowerRenewsKeyLeasesWhileItRestores", edits: []edit{
		{"replication/replica/origin.go", "now >= r.urgentAt && r.sendRenewals()", "false"}}},
	{name: "only a renewal's last copy can be answered", story: "TestARenewalIsAnsweredByTheReplyToItsFirstCopy", edits: []edit{
		{"replication/replica/origin.go", "c.serial == 0 || !renews(c.proposal)", "true"}}},

	{name: "a rolled-back head goes unnoticed", story: "TestNodesHaltWhileTheHeadIsLostAndGoOnWhenItIsBack", edits: []edit{
		{"format/head/mark.go", "if older || different || k.hasOtherHolder(h) {", "if false && (older || different) {"}}},
	{name: "a leader that wakes checks the head against its own memory alone", story: "TestAPausedLeaderDoesNotGoOnFromTheHeadThatItLastKnew", edits: []edit{
		{"replication/protocol/halt.go", "if !withRecords {", "if true {"}}},
	{name: "a leader that is cut off puts the head before it has read it", story: "TestWithoutTheBucketAnIdleLeaderKeepsVotersThatStall", edits: []edit{
		{"replication/protocol/lease.go", "l != nil && l.now >= l.backedAt+l.ProgressTimeout", "false"}}},
	{name: "a put that has landed needs no witness", story: "TestALeaderWhosePutWasOnItsWay", edits: []edit{
		{"replication/protocol/witness.go", "case n.listed, ", "case true, "}}},
	{name: "the head alone vouches for a read", story: "TestALeaderThatWasCutOffAMomentAgoAnswersNoRead", edits: []edit{
		{"replication/protocol/lease.go", "m.readCheckedHead(withRecords, ", "m.readCheckedHead(!m.mayPutHead(), "}}},
	{name: "a bid is repeated without a look at the records", story: "TestACandidateThatWasCutOffConfirmsNothing", edits: []edit{
		{"replication/protocol/witness.go", "return m.putOverdue()", "return false && m.putOverdue()"}}},
	{name: "a winner serves before its record has landed", story: "TestALeaderThatWasCutOffAnswersNoStaleReadThough", edits: []edit{
		{"replication/protocol/announce.go", " || l.told.Counter < counter", ""}}},
	{name: "a winner reads the records only before its own has landed", story: "TestAWinnerWhoseRecordIsSlow", edits: []edit{
		{"replication/protocol/announce.go", announceReadsRecords, "listed = true\nanswered()\n_ = (func(final bool, err error) {"}}},
	{name: "a winner does not read the head after its record", story: "TestASuccessorWhoseRecordLandsAfterARollback", edits: []edit{
		{"replication/protocol/announce.go", "if l.announce(&w.announcement, w.counter) &&", "if w.announced = l.told.Epoch == l.epoch; w.announced &&"}}},
	{name: "an announcer takes no notice", story: "TestOfTwoWinnersOneServes", edits: []edit{
		{"replication/protocol/notice.go", "n.Bids > m.head.Tip.Epoch", "false"}}},
	{name: "an early read of the records is good for ever", story: "TestOfTwoWinnersOneServes", edits: []edit{
		{"replication/protocol/notice.go", " && l.toldAt <= l.since+noticeWindow", ""}}},
	{name: "a notice is never waited out", story: "TestALeaderGoesOnAloneThoughABidder", edits: []edit{
		{"replication/protocol/directory.go", "toldOfEpoch && noticesOver", "false && noticesOver"}}},
	{name: "a notice stands for the win", search: "TestPutBackSeeds", seed: 1435, edits: []edit{
		{"replication/protocol/notice.go", "l.told.Counter >= w.counter && l.toldAt <= l.since+noticeWindow", "true"}}},
	{name: "a bid is made over the head before a silent leader's last", story: "TestALeaderThatFallsSilentDuringAPut", edits: []edit{
		{"replication/protocol/leaderless.go", "return m.headMoving && ", "return false && "}}},
	{name: "a head that moves is no sign of life", story: "TestAFollowerThatCannotHearItsOnlyOtherVoter", edits: []edit{
		{"replication/protocol/leaderless.go", ", m.headSince) + m.timeToDropVoter()", ") + m.timeToDropVoter()"}}},
	{name: "only the last copy of a read counts", story: "TestAReadIsAnsweredThoughTheBucketTakesLonger", edits: []edit{
		{"replication/replica/origin.go", "r.repeatReads(now - r.BucketTimeout)", ""}}},
	{name: "a bidder leads an epoch in which it has followed another", story: "TestABidderThatHasFollowedAnotherWinner", edits: []edit{
		{"replication/protocol/takeover.go", "if m.followed == next.Epoch {", "if false {"},
		{"replication/protocol/takeover.go", "if a.target.Index < m.settled || !m.Holds(a.from) || slices.ContainsFunc(a.fetched, undoes) {", "if undoes == nil {"}}},
	{name: "a bidder leads an epoch in which it has acknowledged another's entries", story: "TestALateBidderKeeps", edits: []edit{
		{"replication/protocol/takeover.go", "if m.followed == next.Epoch {", "if false {"}}},
	{name: "a bidder gives no notice", story: "TestAWinnerThatGaveNotice", edits: []edit{
		{"replication/protocol/takeover.go", "m.giveNotice()", ""}}},
	{name: "a record is remembered whatever its ETag", story: "TestNobodyTakesOverFromAWholePrefix", edits: []edit{
		{"storage/archive/roster/records.go", "o.ETag == after[o.Name].ETag", `after[o.Name].ETag != ""`}}},
	{name: "a check always needs both of its reads at once", story: "TestAThrottledWinnerLeavesRoom", edits: []edit{
		{"replication/protocol/announce.go", "inTurn := a.split", "inTurn := false"},
	}},
	{name: "the records that were read are forgotten", story: "TestAThrottledWinnerKeeps", edits: []edit{
		{"storage/archive/roster/records.go", "a.NoteNode(head.NodeVersion{Node: n, ETag: etag})", ""}}},
	{name: "reads that fail are repeated at once", story: "TestNodesWithoutALeaderBackOff", edits: []edit{
		{"replication/protocol/hedge.go", "m.readFailures++", ""}}},
	{name: "a winner appends before it is announced", story: "TestATakeoverDoesNotPreferASecondWinnersLog", edits: []edit{
		{"replication/protocol/lead.go", "l.opening = m.log.last().Index + 1", "l.opening = m.Propose(entry.Body{}).Index"}}},
	{name: "a second winner's word closes the epoch", story: "TestASecondWinnersWord", edits: []edit{
		{"replication/protocol/closing.go", " && m.sole == epoch && m.cleared == epoch", ""}}},
	{name: "a voter reports a log that starts after the taker's tip", story: "TestNobodyTakesOverFromAHeadThatIsPutBackPastAVotersLog", edits: []edit{
		{"replication/protocol/closing.go", "s.Tip.Index < m.heldAfter()", "false"}}},
	{name: "a winner that cannot put its record leads on", story: "TestAWinnerThatCannotPutItsRecord", edits: []edit{
		{"replication/protocol/flush.go", "!l.win.announced && ", "false && "}}},
	{name: "the bucket confirms a write of which no record tells", story: "TestNobodyTakesOverFromAHeadThatIsPutBackJustAfter", edits: []edit{
		{"replication/protocol/announce.go", "case l.stopped, ", "case true, "},
		{"replication/protocol/flush.go", "l.announcesLater(&next)", "false"}}},
	{name: "a head commits as soon as it is taken in", story: "TestALeaderWithoutVotersConfirmsNoWriteByAHead", edits: []edit{
		{"replication/protocol/lead.go", "max(l.claimed.tip, held)", "max(l.head.Tip.Index, held)"}}},
	{name: "a lease that is not announced vouches for a read", story: "TestALeaderWithoutVotersAnswersNoReadByAHead", edits: []edit{
		{"replication/protocol/announce.go", "l.now < l.claimed.leaseEnd", "l.leased()"}}},
	{name: "a head waits for the last one's record", story: "TestWithoutVotersARecordGoesUpBeside", edits: []edit{
		{"replication/protocol/announce.go", "regimeOf(next.Voters) == bucketMode && !l.stopped", "false"}}},
	{name: "the lease is renewed only by a head that is announced", story: "TestALeaderThatLosesItsQuorumGoesOnWriting", edits: []edit{
		{"replication/protocol/witness.go", "l.leaseEnd = m.put.firstSent + v.Lease", ""},
		{"replication/protocol/announce.go", "l.claimed, l.unannounced = c, nil", "l.claimed, l.unannounced, l.leaseEnd = c, nil, c.leaseEnd"}}},
	{name: "a leader in doubt waits for a read from before", story: "TestALeaderThatComesIntoDoubt", edits: []edit{
		{"replication/protocol/lease.go", " && r.sent >= m.leaderDoubted()", ""}}},
	{name: "voters that are far behind are waited for", story: "TestHeadsDoNotWaitForVoters", edits: []edit{
		{"replication/protocol/lead.go", "return l.regime() != bucketMode && l.waited(", "return false && l.waited("}}},
	{name: "a slow bucket passes for one that is gone", story: "TestALeaderThatConfirmsWritesThroughASlowBucket", edits: []edit{
		{"replication/protocol/contact.go", "\tl.glance()\n", ""}}},
	{name: "a winner does not read the records", story: "TestNobodyTakesOverFromAHeadThatIsPutBackBefore", edits: []edit{
		{"replication/protocol/lead.go", "l.win.counter = m.head.Counter", "l.win.counter, l.win.listed = m.head.Counter, true"},
		{"replication/protocol/announce.go", announceReadsRecords, "listed = true\nanswered()\n_ = (func(final bool, err error) {"}}},
	{name: "a second winner ignores what the records have seen", story: "TestASecondWinnerConfirmsNothingThoughItsDismissal", edits: []edit{
		{"replication/protocol/directory.go", "m.othersSaw = m.othersSaw.With(k).Beyond(&m.head.Head)", ""}}},
	{name: "a record of the same counter hides one that tells of a rollback", story: "TestNobodyTakesOverFromAHeadThatIsPutBackByOnePut", edits: []edit{
		{"format/head/mark.go", "return old.Epoch == k.Epoch && old.Holder == k.Holder", "return true"},
		{"replication/protocol/directory.go", ".Beyond(&m.head.Head)", ""}}},
	{name: "a record of a higher counter hides one that tells of a rollback", story: "TestNobodyTakesOverFromAHeadThatIsPutBackThoughASecondBid", edits: []edit{
		{"format/head/mark.go", "return old.Epoch == k.Epoch && old.Holder == k.Holder", "return true"},
		{"replication/protocol/directory.go", ".Beyond(&m.head.Head)", ""}}},
	{name: "two bids make up for a change of voters that was lost", story: "TestNobodyTakesOverFromAHeadThatIsPutBackByAChangeOfVoters", edits: []edit{
		{"format/head/mark.go", "older || k.Counter != 0 && ", "older || false && "}}},
	{name: "the head is put though a record tells of a later one", story: "TestALeaderThatCanReadOnlyTheRecords", edits: []edit{
		{"replication/protocol/lease.go", "may = may && m.othersSaw.Check(&m.head.Head) == nil", ""}}},
	{name: "a record of the node's own name tells it nothing", story: "TestALeaderThatWasReplacedUnderItsOwnName", edits: []edit{
		{"replication/protocol/directory.go", "n.Member != m.Self && n.Seen.Cluster", "n.Name != m.Self.Name && n.Seen.Cluster"}}},
	{name: "a replacement's record is overwritten", story: "TestALeaderThatWasReplacedUnderItsOwnName", edits: []edit{
		{"storage/archive/roster/replace.go", "&& !n.Seen.Covers(other.Seen)", "&& false"}}},
	{name: "a twin's word of the node's own head keeps its record out", story: "TestALeaderWithoutVotersGoesOnThoughATwins", edits: []edit{
		{"storage/archive/roster/replace.go", " && other.Seen.Holder != n.Member", ""}}},
	{name: "a record is put without a condition", story: "TestNobodyTakesOverFromAHeadThatIsPutBackThoughAnOldRecord", edits: []edit{
		{"storage/archive/roster/replace.go", `bucket.Condition{Absent: over == "", ETag: over.(string)}`, "bucket.Condition{}"}}},
	{name: "a winner makes do with the records that it can read", story: "TestNobodyTakesOverFromAHeadThatIsPutBackThoughItsLeadersRecordCannotBeRead$", edits: []edit{
		{"replication/protocol/announce.go", "listed = final", "listed = true"},
		{"replication/protocol/announce.go", "w.listed || err == nil,", "w.listed || err == nil || l.now >= l.since+l.BucketTimeout,"}}},
	{name: "waiting makes a record stale", story: "TestNobodyTakesOverFromAHeadThatIsPutBackThoughItsLeadersRecordCannotBeReadForHours", edits: []edit{
		{"storage/archive/roster/records.go", " && dispensable(o.Modified)", ""}}},
	{name: "a bidder that is cut off leads at once", story: "TestNodesGoOnWhenTheNewestHeadIsBackThoughACutOffBidder", edits: []edit{
		{"replication/protocol/witness.go", "len(m.head.Voters) == m.head.Quorum && ", ""}}},
	{name: "only a recovery ends a halt after a second bid", story: "TestNodesGoOnWhenTheNewestHeadIsBackThoughALosersBid", edits: []edit{
		{"replication/protocol/halt.go", "case afterRecords && ", "case false && "}}},
	{name: "only a leader that a halted node knew is of the first branch", story: "TestEveryNodeGoesOnWhenTheNewestHeadIsBackThoughOneHadNot", edits: []edit{
		{"replication/protocol/halt.go", "v.Epoch == h.second.Epoch && ", "false && "}}},
	{name: "a halt after a second bid ends without a read of the records", story: "TestNodesStayHaltedWhenTheFirstBranchIsBack", edits: []edit{
		{"replication/protocol/halt.go", "case afterRecords && ", "case "},
		{"replication/protocol/lease.go", "m.halt != nil && len(m.halt.forked) > 0", "false"}}},
	{name: "a head is known by one ETag for good", story: "TestWritesGoOnWhenTheHeadIsStoredAgain", edits: []edit{
		{"replication/protocol/lease.go", "m.learnETag(v)", ""}}},
	{name: "a record takes back what it has told", story: "TestTheBucketShowsTheLossForWhichTheNodesHaveHalted", edits: []edit{
		{"replication/protocol/ownrecord.go", "record.Seen = m.told", ""}}},
	{name: "a halted node tells an earlier leader nothing", story: "TestHaltedNodesDeposeALeaderThatWasCutOff", edits: []edit{
		{"replication/protocol/protocol.go", "ok && a.Epoch < m.epoch", "ok && a.Epoch < 0"}}},
	{name: "a takeover without voters drops its own log", story: "TestARollbackThatNobodyNoticesLosesNothingThatTheLogHolds", edits: []edit{
		{"replication/protocol/takeover.go", "own := m.log.last()", "if a.closedBy == byBucketOnly { a.target, a.have = m.head.Tip, m.head.Tip; return }; own := m.log.last()"}}},
	{name: "a read of the head passes for a trial of the bucket", story: "TestALeaderThatCannotBeReplacedIsNotDeposed/stall_for_1s.*puts", edits: []edit{
		{"replication/protocol/trial.go", "m.landedSent >= m.lateSince && m.now < m.landedAt+m.ProgressTimeout", "m.headReads.answered >= m.lateSince"}}},
	{name: "only the bucket can clear a stall", story: "TestALeaderThatKeepsStallingGoesOnFlushingToASlowBucket", edits: []edit{
		{"replication/protocol/lead.go", "l.clearStall()", ""}}},

	// Those of large values, which no state holds.
	{name: "a decision goes ahead on a missing value", seed: 23, edits: []edit{
		{"kv/store/txn.go", "if operands.anyLacks {", "if operands.anyLacks && err != nil {"}}},
	{name: "values of one length are taken to be equal", seed: 12, edits: []edit{
		{"kv/store/txn.go", "return c.Result == pb.Compare_NOT_EQUAL, equality && kv.Value.Len() != len(c.GetValue())", "return (c.Result == pb.Compare_EQUAL) == (kv.Value.Len() == len(c.GetValue())), equality"}}},
	{name: "a loaded value is taken for its successor", seed: 1908, edits: []edit{
		{"kv/store/values.go", "op := o.known[id]", "op := o.known[id]; for _, l := range o.Loaded { if string(l.Key) == string(kv.Key) { op.value = l.Value.Bytes() } }"}}},
	{name: "a missing value is sent as the verdict on a large write", seed: 33, edits: []edit{
		{"replication/replica/large.go", "verdict.Refusal == store.ValuesMissing:", "false:"}}},
	{name: "a chunk is put over one that omits other values", seed: 363, edits: []edit{
		{"storage/archive/upload.go", "bucket.Condition{Absent: true}", "bucket.Condition{}"},
		{"storage/archive/objname/names.go", "if c.Omitted != 0 {", "if false {"}}},
	{name: "only the newest snapshot is searched for a value", story: "TestTheBucketHasEveryValueOfTheOldest", edits: []edit{
		{"storage/archive/values.go", "older = older[:n-1]", "older = nil"}}},
	{name: "the oldest retained revision is not searched for a value", story: "TestTheBucketHasEveryValueOfTheOldest", edits: []edit{
		{"storage/archive/values.go", "s.missing(m.Floor.Revision+1, m.Tip.Revision)", "s.missing(m.Floor.Revision+2, m.Tip.Revision)"}}},
	{name: "a leader keeps every write that waits for a value", story: "TestALeaderHoldsFewOfTheWritesThatWait", edits: []edit{
		{"replication/replica/operands.go", "r.unloadedBytes-waiting[last].heldBytes >= r.WindowBytes", "false"}}},
	{name: "a leader loads all values at once", story: "TestALeaderHoldsFewOfTheWritesThatWait", edits: []edit{
		{"replication/replica/operands.go", "r.operandBytes > 0 && ", "false && "}}},

	// And the bugs that the simulation has found, put back.
	{name: "a write waits for one value of a busy key after another", story: "TestAWriteThatNeedsTheValuesOfBusyKeys", edits: []edit{
		{"replication/replica/line.go", "r.withSuccessors(p)", "p.versions"}}},
	{name: "the eldest write has no successors of its own", story: "TestAWriteThatNeedsMoreOfBusyKeys", edits: []edit{
		{"replication/replica/operands.go", "p.successors.watch(versions)", ""}}},
	{name: "a repeat starts loading from nothing", story: "TestAWriteThatNeedsOneSlowLoadAfterAnother", edits: []edit{
		{"replication/replica/operands.go", "earlier.Request, earlier.at = a.Request, a.at", ""}}},
	{name: "a write that waits for a value counts as taking up the link", story: "TestAWriteThatWaitsForAValueHoldsUpNoOther", edits: []edit{
		{"replication/replica/operands.go", "r.reply(a.from, a.Request, Reply{Parked: true})", ""}}},
	{name: "a successor goes by an active key lease's logged expiry", story: "TestAKeyLeaseOutlastsItsLastRenewal", edits: []edit{
		{"kv/store/deadlines.go", "return ds.began + l.TTL*1000 + LeaseMarginMillisMax", "return l.Expiry"}}},
	{name: "a successor forgets the margin of a key lease", story: "TestAKeyLeaseOutlastsItsLastRenewal", edits: []edit{
		{"kv/store/deadlines.go", "l.TTL*1000 + LeaseMarginMillisMax", "l.TTL*1000"}}},
	{name: "a key lease goes idle without its renewals", story: "TestRenewalsOfAKeyLeaseTakeNoEntries", edits: []edit{
		{"kv/store/deadlines.go", "Expiry: ds.expiry(l)}})", "Expiry: l.Expiry}})"}}},
	{name: "an active key lease expires", story: "TestRenewalsOfAKeyLeaseTakeNoEntries", edits: []edit{
		{"kv/store/lease.go", "found && !l.Active", "found"}}},
	{name: "an idle key lease is renewed before its entry commits", story: "TestTheRenewalOfAnIdleKeyLease", edits: []edit{
		{"kv/store/deadlines.go", "ds.uncommitted[0].awaits <= committed.position.Index", "true"}}},
	{name: "a renewal that waits for a commit promises the whole TTL", story: "TestTheRenewalOfAnIdleKeyLease", edits: []edit{
		{"kv/store/deadlines.go", "min(l.Expiry-now.Clock, l.TTL*1000)", "l.TTL * 1000"}}},
	{name: "a key lease is gone before its end commits", story: "TestAKeyLeaseIsNotGone", edits: []edit{
		{"kv/store/deadlines.go", "TTL: l.TTL, Expiry: l.Expiry, Pending: alive", ""}}},
	{name: "a deposed leader renews key leases", story: "TestADeposedLeaderRenewsNoKeyLease", edits: []edit{
		{"replication/replica/decide.go", "var through entry.Index", "if renews(req.Proposal) { r.reply(from, req, Reply{Verdict: verdict}); return }; var through entry.Index"}}},
	{name: "inherited key leases stay active for a TTL", story: "TestFailoversKeepNoAbandonedKeyLease", edits: []edit{
		{"kv/store/deadlines.go", "inheritMillis = clockTickMillisMin", "inheritMillis = 4000"}}},
	{name: "a renewal of a key lease waits for a commit", story: "TestAShortKeyLeaseIsRenewed", edits: []edit{
		{"replication/replica/decide.go", " && !renews(p) {", " {"}}},
	{name: "inherited key leases go idle at once", story: "TestAShortKeyLeaseIsRenewed", edits: []edit{
		{"kv/store/deadlines.go", "inheritMillis = clockTickMillisMin", "inheritMillis = 0"}}},
	{name: "key leases age while their renewals are stuck", story: "TestNoKeyLeaseExpiresWhileItsRenewalWaits", edits: []edit{
		{"replication/replica/decide.go", "if stuck || ", "if stuck && false || "}}},
	{name: "key leases stand still while the backlog is full", story: "TestKeyLeasesAreRenewedAndExpireWhileTheBacklogIsFull", edits: []edit{
		{"replication/protocol/config.go", "return c.BacklogBytes / 8", "return 0"}}},
	{name: "a follower holds renewals back while the backlog is full", story: "TestKeyLeasesAreRenewedAndExpireWhileTheBacklogIsFull", edits: []edit{
		{"replication/replica/origin.go", "now >= r.urgentAt:", "now >= r.urgentAt && route.Accepting:"}}},
	{name: "a leader keeps a silent voter for its own leader timeout", story: "TestALeaderWithALongTimeoutDropsACutOffVoter", edits: []edit{
		{"replication/protocol/voters.go", "if l.head.Seals() == 1 {", "if false {"}}},
	{name: "a leader without the bucket hands over only to a disk with room", story: "TestALeaderCutFromTheBucketHandsOverThoughEveryDiskIsFull", edits: []edit{
		{"replication/protocol/stepdown.go", "(l.healthy(p) || l.keepsUp(p))", "l.healthy(p)"}}},
	{name: "a released lease vouches for a leader that stalled", story: "TestALeaderThatWakesAfterReleasingItsLease", edits: []edit{
		{"replication/protocol/lease.go", "l.stallProbe != 0 && !l.stopped && ", "l.stallProbe != 0 && "}}},
	{name: "a voter takes its whole leader timeout to have passed", story: "TestAVoterWithALongTimeoutWhoseStreamBreaks", edits: []edit{
		{"replication/protocol/leaderless.go", "min(m.LeaderTimeout, m.commonSilence)", "m.LeaderTimeout"}}},
	{name: "a zone may have a quorum", story: "TestLosingAZoneWithItsDisks", edits: []edit{
		{"replication/protocol/zones.go", "seats[zone] < quorum-1", "seats[zone] < quorum"}}},
	{name: "a lost zone's seat goes to another", story: "TestALostZonesSeatStaysEmpty", edits: []edit{
		{"replication/protocol/zones.go", "surplus = nil", ""}}},
	{name: "the last zone gets no voters", story: "TestALostZonesSeatStaysEmpty", edits: []edit{
		{"replication/protocol/zones.go", "len(spread) >= quorum", "true"}}},
	{name: "no zone counts as a zone", story: "TestANodeWhoseZoneWasForgotten", edits: []edit{
		{"replication/protocol/zones.go", `case zone == "":`, "case false:"}}},
	{name: "a voter that is too small keeps its vote", story: "TestALeaderThatIsTooSmall", edits: []edit{
		{"replication/protocol/voters.go", "case l.tooSmall(p.member):", "case false:"}}},
	{name: "a node whose disk has not recorded it is made a voter", story: "TestANewClusterSurvivesACrash", edits: []edit{
		{"replication/protocol/voters.go", "p.remembered() && ", ""}}},
	{name: "a record is written once", story: "TestARecordOverwrittenByALatePutIsRepaired", edits: []edit{
		{"replication/protocol/ownrecord.go", "refresh := ", "refresh := false && "}}},
	{name: "any acknowledgement withdraws a petition", story: "TestALeaderThatCannotBeHeardGivesWay", edits: []edit{
		{"replication/protocol/follow.go", "if !m.lostLeader() {", "if true {"},
		{"replication/protocol/follow.go", " || m.lostLeader()", ""}}},
	{name: "a follower that has lost the leader speaks unasked", story: "TestAFollowerThatCannotHearDoesNotWinItsVoteBack", edits: []edit{
		{"replication/protocol/follow.go", " || m.lostLeader()", ""}}},
	{name: "a node without a state looks a write's keys up", story: "TestAWriteForTheLastProcessReaches", edits: []edit{
		{"replication/replica/prefetch.go", "if r.unsealed() == nil {", "if false {"}}},
	{name: "a hung upload is waited for", story: "TestAHungUploadDoesNotStallFlushing", edits: []edit{
		{"replication/upload/queue.go", "u.copies == 1 && i == 0", "u.copies < 0"}}},
	{name: "a minority is made the voters at once", story: "TestALeaderThatIsCutOffWithALearner", edits: []edit{
		{"replication/protocol/petition.go", "justOutnumbered := ", "justOutnumbered := false && "}}},
	{name: "a minority keeps the votes when its leader goes", story: "TestAMinorityThatHasAllTheVotes", edits: []edit{
		{"replication/protocol/stepdown.go", " && l.canTakeOver(p)", ""}}},
	{name: "a leader that is petitioned names no successor", story: "TestAMinorityThatHasAllTheVotes", edits: []edit{
		{"replication/protocol/stepdown.go", "successor: p.name, release", "release"}}},
	{name: "an old request for a seal is obeyed", story: "TestARequestForASealFromBeforeTheLastFlush", edits: []edit{
		{"replication/protocol/closing.go", "(current || ", "(current || true || "}}},
	{name: "a request for a seal is good until the next flush", story: "TestAnOldRequestForASealIsIgnored", edits: []edit{
		{"replication/protocol/closing.go", " && s.LostAt != 0 && s.LostAt == m.leaderLostAt()", ""}}},
	{name: "a petition outlives its process", story: "TestAPetitionOfAnEarlierProcess", edits: []edit{
		{"replication/protocol/lead.go", "p.record.Against = 0", ""}}},
	{name: "a new leader's record waits for a put that hangs", story: "TestASuccessorsRecordTellsOfItsEpoch", edits: []edit{
		{"replication/protocol/ownrecord.go", "m.record.Serial, m.recordAt = m.record.Serial+1, m.now", "m.record.Serial++"}}},
	{name: "a follower believes in a leader that is adrift", story: "TestALeaderThatIsCutOffFromEverythingAndItsFollower", edits: []edit{
		{"replication/protocol/lead.go", ", Adrift: l.adrift()", ""}}},
	{name: "a time of flushing that is still to come is carried on", story: "TestARestoreToATimeLacksNoWriteThoughAnEarlierLeadersClockWasAhead", edits: []edit{
		{"format/head/head.go", "h.Flushed > wall {", "false {"}}},
	{name: "a head does not say what is yet to be committed", story: "TestWithoutVotersARecordGoesUpBesideTheNextHead", edits: []edit{
		{"replication/protocol/flush.go", "next.Pending = ", "_ = "}}},
	{name: "a read ignores what a read-only node may show", story: "TestNoReadLacksWhatAReadOnlyNodeShows", edits: []edit{
		{"replication/protocol/readindex.go", "through, l.exposed(),", "through, 0,"}}},
	{name: "a time of flushing goes by a clock that has been set back", story: "TestARestoreToATimeLacksNoWriteThoughTheLeadersClock", edits: []edit{
		{"replication/protocol/protocol.go", " - n.WallDoubt.Milliseconds()", ""}}},
	{name: "a follower listens to both winners of an epoch", story: "TestAFollowerDoesNotMixUpTwoWinners", edits: []edit{
		{"replication/protocol/follow.go", "if m.secondWinner(from) {", "if false {"}}},
	{name: "a named successor stays out", story: "TestALeaderThatGaveWayCanBeHandedTheLeaseAgain", edits: []edit{
		{"replication/protocol/leaderless.go", "m.outUntil = 0", ""}}},
	{name: "a dead successor is waited for", story: "TestNobodyWaitsForASuccessorThatIsDead", edits: []edit{
		{"replication/protocol/leaderless.go", "p != nil && !p.refused && (p.stance.Stands || !m.hasStatus(p, true))", "p != nil"}}},
	{name: "copies of a chunk go on colliding", story: "TestASlowChunkGoesUpThough", edits: []edit{
		{"replication/upload/queue.go", " && !u.collided", ""}}},
	{name: "a deposed leader's uploads go on", story: "TestADeposedLeaderLetsGoOfTheChunksThatHang", edits: []edit{
		{"replication/protocol/stepdown.go", "l.uploads.Cancel()", ""}}},
}
