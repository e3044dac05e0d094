package sim

// These mistakes let a head or a machine that was put back go unnoticed.
func init() {
	const traces = "replication/protocol/traces.go"
	mistakes = append(mistakes,
		mistake{name: "a quorum that was heard a moment ago does for the records", story: "TestALeaderGoesByNoHeadThatWasAwayForAMoment", edits: []edit{
			{"replication/protocol/announce.go", announceReadsRecords, `map[bool]func(bool, string, func(bool, error)){
				false: l.learnNodes, true: func(_ bool, _ string, done func(bool, error)) { done(true, nil) },
			}[l.serving() && l.quorumBacks()](!a.checked, "", func(final bool, err error) {`}}},
		mistake{name: "voters that vouched before the record landed do for the records", story: "TestALeaderThatCannotListGoesByNoHead", edits: []edit{
			{"replication/protocol/announce.go", "probe: n.toldProbe", "probe: n.probe"}}},
		mistake{name: "no change of the voters does without the records", story: "TestALearnerTakesAnEmptySeatThoughTheBucketRefuses", edits: []edit{
			{"replication/protocol/announce.go", "n.seenAt == 0", "true"}}},
		mistake{name: "a change of the voters waits for a listing that hangs", story: "TestALeaderOutlastsAFollowerThoughTheBucketAnswersNoListing", edits: []edit{
			{"replication/protocol/announce.go", "n.seenAt == 0", "n.seenAt == 0 || !n.checked"}}},
		mistake{name: "a leader that was away reads only the records", story: "TestALeaderThatWasAwayHaltsAtItsSuccessorsChunks", edits: []edit{
			{traces, "rest = m.traces(1, true)", ""}}},
		mistake{name: "a leader that has just heard its voters looks for no successor", story: "TestALeaderThatWasAwayHaltsAtItsSuccessorsChunks", edits: []edit{
			{traces, "regimeOf(h.Voters) == bucketMode && l.unrivalled()", "l.backed()"}}},
		mistake{name: "a candidate looks only once it has won", story: "TestAStandbyThatWasAwayDoesNotTakeOverPastASuccessorsChunks", edits: []edit{
			{traces, "rest = []request{", "_ = []request{"}}},
		mistake{name: "a node that starts looks for no successor", story: "TestAStandbyThatWasAwayDoesNotTakeOverPastASuccessorsChunks", edits: []edit{
			{"storage/archive/loss.go", "c.Last.Index != 0", "false"}}},
		mistake{name: "a winner that was cut off looks at no index", story: "TestVotersThatWereCutOffDoNotTakeOverPast", edits: []edit{
			{traces, "if away {", "if away && m.leader == nil {"}}},
		mistake{name: "a winner needs all its listings at once", story: "TestAThrottledStandbyTakesOver", edits: []edit{
			{traces, "through = k.answered + 1", "through = len(requests)"}}},
		mistake{name: "an attempt begins again if any of its reads fails", story: "TestTheLastOfTwoVotersTakesOver", edits: []edit{
			{"replication/protocol/hedge.go", "if m.now < end {", "if m.now < end && false {"}}},
		mistake{name: "a winner passes over chunks that the head does not name", story: "TestNodesThatWereAwayInherit", edits: []edit{
			{"replication/protocol/tail.go", "l.bidLate || l.shown == 0 ||", ""}}},
		mistake{name: "a second winner's follower passes over the first one's chunks", story: "TestASecondWinnersSuccessorInherits", edits: []edit{
			{"replication/protocol/tail.go", " || l.log.last().Epoch < l.bidOver.Epoch", ""}}},
		mistake{name: "a winner that has just woken counts on what waited in its sockets", story: "TestNodesThatWereAwayInherit", edits: []edit{
			{traces, "|| justWoke ||", "|| justWoke && false ||"}}},
		mistake{name: "a winner opens before it has read those chunks", story: "TestAThrottledWinnerInherits", edits: []edit{
			{traces, "k.done && l.hasTail()", "k.done && (l.hasTail() || true)"}}},
		mistake{name: "a winner gives way while it reads those chunks", story: "TestATakeoverEndsHoweverLongTheChunks", edits: []edit{
			{"replication/protocol/flush.go", "max(l.since, l.win.tail.busyAt)+2*limit && !l.getsOnWithTail()", "l.since+2*limit"}}},
		mistake{name: "a read of those chunks that hangs counts as progress", story: "TestAWinnerWhoseReadsOfChunksHang", edits: []edit{
			{"replication/protocol/tail.go", "bytes > t.counted", "bytes >= t.counted"}}},
		mistake{name: "bytes that arrive again count as progress", story: "TestAWinnerWhoseReadsOfChunksStopHalfway", edits: []edit{
			{"storage/archive/unnamed.go", "furthest = bytes", ""}}},
		mistake{name: "only a whole chunk counts as progress", story: "TestAWinnerWaitsForAChunkThatIsOnlySlow", edits: []edit{
			{"storage/archive/unnamed.go", "bucket.WithProgress(ctx, got)", "ctx"}}},
		mistake{name: "a winner has less patience with a get than the bucket has", story: "TestAWinnerWaitsForAChunkThatIsOnlySlow", edits: []edit{
			{"replication/protocol/flush.go", " && !l.getsOnWithTail()", ""}}},
		mistake{name: "a record is given up before a read is allowed again", story: "TestOneOfThreeVotersTakesOverAtOneRead", edits: []edit{
			{"storage/archive/roster/records.go", "recordRounds = 4", "recordRounds = 1"}}},
		mistake{name: "only the chunk after the tip is looked at", story: "TestAStandbyThatWasAwayFindsASuccessor", edits: []edit{
			{"storage/archive/successor.go", "if len(thousands) == 0 {", "if true {"}}},
		mistake{name: "an entry of a winner's own epoch is no trace", story: "TestASecondWinnerConfirmsNothingThoughTheFirstOnesRecords", edits: []edit{
			{traces, "made.Epoch == m.unopenedEpoch()", "false"}}},
		mistake{name: "a winner looks only for later epochs than its own", story: "TestVotersThatWereCutOffDoNotServeInAnEpoch", edits: []edit{
			{traces, "h.Epoch-1", "h.Epoch"}}},
		mistake{name: "a second winner keeps what it has found to itself", story: "TestNobodyTakesOverFromASecondWinner", edits: []edit{
			{"replication/protocol/ownrecord.go", "record.Seen = m.rival", ""}}},
		mistake{name: "a halt ends for any later leader that has served", story: "TestAFirstWinnerStaysHalted", edits: []edit{
			{"replication/protocol/halt.go", "false; whole {", "false; true {"}}},
		mistake{name: "a halt ends for no later epoch", story: "ThoughOneSeesOnlyALaterEpoch", edits: []edit{
			{"replication/protocol/halt.go", "false; whole {", "false; false {"}}},
		mistake{name: "a follower replaces entries of its leader's own epoch", story: "TestALeaderThatIsPutBackWithItsMemoryGivesWay", edits: []edit{
			{"replication/protocol/follow.go", " || m.contradicts(a)", ""}}},
		mistake{name: "an acknowledgement may go beyond the leader's log", story: "TestALeaderThatIsPutBackWithItsMemoryGivesWay", edits: []edit{
			{"replication/protocol/protocol.go", "m.checkOwnEntries(msg.Last)", ""}}},
		mistake{name: "a leader that was put back keeps its own entries", story: "TestALeaderThatIsPutBackWithItsMemoryAndThenRestarted", edits: []edit{
			{"replication/protocol/amnesia.go", "m.disk.synced, m.disk.replace = 0, true", ""}}},
		mistake{name: "a leader that was put back seals its epoch", story: "TestALeaderThatIsPutBackWithItsMemorySealsNothing", edits: []edit{
			{"replication/protocol/closing.go", "m.disowned() || ", ""}}},
		mistake{name: "a leader that was put back takes over", story: "TestALeaderThatIsPutBackWithItsMemoryDoesNotSucceedItself", edits: []edit{
			{"replication/protocol/leaderless.go", "!m.disowned() && ", ""}}},
		mistake{name: "a leader passes over a chunk that it has forgotten", story: "FindsTheChunkThatItHasForgotten", edits: []edit{
			{"replication/protocol/amnesia.go", "l.checkOwnEntries(entries[n-1].Position)", ""}}},
		mistake{name: "a leader knows a chunk that it has forgotten by its range alone", story: "FindsTheChunkThatItHasForgotten", edits: []edit{
			{"replication/protocol/amnesia.go", " && l.log.position(c.Last).Checksum == c.Checksum", ""}}},
		mistake{name: "a leader takes another branch's chunk for one that it has forgotten", story: "TestALeaderPassesOverAChunkOfAnotherBranch", edits: []edit{
			{"storage/archive/unnamed.go", "records[0].Follows(after) && ", ""}}},
		mistake{name: "a leader takes a head that it does not remember for its own", story: "TestALeaderThatIsPutBackWithItsMemoryDoesNotSucceedItself", edits: []edit{
			{"replication/protocol/lease.go", "m.checkOwnHead(&v.Head)", ""}}},
	)
}
