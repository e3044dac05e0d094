package sim

func init() { mistakes = append(mistakes, outageMistakes...) }

var noRehearsal = edit{"replication/protocol/voters.go", "} else if l.mayBeginChange() {", "} else {"}

var outageMistakes = []mistake{
	{name: "the outage lease never ends", story: "TestAQuorumConfirmsWritesUntilTheOutageLeaseEnds/down", edits: []edit{
		{"replication/protocol/outage.go", "l.leased() || l.outageLeaseLeft() > 0 &&", "l.leased() ||"}}},
	{name: "the outage lease outlasts a gap in the quorum", story: "TestAQuorumThatWasAwayForALease", edits: []edit{
		{"replication/protocol/outage.go", " || l.renewedAt() < l.outage.gapAt", ""}}},
	{name: "a pause between a bid and its win is no gap", story: "TestAWinnerThatSleptForALease", edits: []edit{
		{"replication/protocol/lead.go", "l.outage.quorumAt = leaseStart", "l.outage.quorumAt = m.now"}}},
	{name: "the outage lease needs no quorum", story: "TestKeyLeasesStandStillInAnOutage", edits: []edit{
		{"replication/protocol/outage.go", " && l.quorumActive() }", " }"}}},
	{name: "the outage lease covers uploads", story: "TestALongBacklogWaitsOnTheDisks/refusing", edits: []edit{
		{"replication/protocol/flush.go", "return l.leased() && !l.stopped", "return l.mayCommit() && !l.stopped"},
		{"replication/protocol/lease.go", "l != nil && l.leased() &&", "l != nil && l.mayCommit() &&"},
		{"replication/protocol/lease.go", "min(m.now+permitLength, l.leaseEnd)", "m.now + permitLength"}}},
	{name: "one seal deposes a leader in an outage", story: "TestOneSealDoesNotDeposeALeaderInAnOutage", edits: []edit{
		{"replication/protocol/seal.go", "return l.passed(l.sealTrial, true)", "return true"}}},
	{name: "a pause of all links counts against the leader", story: "TestNobodySealsWhenAllLinksPause", edits: []edit{
		{"replication/protocol/liveness.go", "p.pulsing = true", ""}}},
	{name: "a leader waits for the bucket though only a sealer reaches it", story: "TestALeaderThatTakesNoWritesGivesWayToASealer", edits: []edit{
		{"replication/protocol/seal.go", "0, true, r.ReachesBucket", "0, true, false"}}},
	{name: "a leader with a failed disk gives way though the line is shut", story: "TestALeaderWhoseDiskFailsInAnOutageStays", edits: []edit{
		{"replication/protocol/stepdown.go", "!stuck || !l.heirMayFollow()", "!stuck"}}},
	{name: "the turn is passed to a voter that has no room either", story: "TestTheTurnDoesNotGoRound", edits: []edit{
		{"replication/protocol/stepdown.go", " || p.ack.DiskFull", ""}}},
	{name: "a leader that takes writes is handed over in haste", story: "TestNoHandoverIsRiskedOnABucket", edits: []edit{
		{"replication/protocol/outage.go", "return 10", "return 3"}}},
	{name: "a voter is dropped in an outage, before the lease lapses", story: "TestAFollowerThatStallsAsAnOutageBegins", edits: []edit{
		{"replication/protocol/outage.go", "l.uploads.Oldest().Failures > 1", "false"}, noRehearsal}},
	{name: "the voters change without a rehearsal", story: "TestTwoVotersAreAQuorumThoughOnePausedEarly", edits: []edit{noRehearsal}},
	{name: "a node is ready while its vote is rehearsed", story: "TestARestartedNodeIsNotReadyWhile", edits: []edit{
		{"replication/protocol/voters.go", "asWanted && l.healthy(p)", "l.healthy(p)"}}},
	{name: "a short stall ends the rehearsal of a node's vote", story: "TestANodeWithShortStallsGetsItsVote", edits: []edit{
		{"replication/protocol/voters.go", " || l.wanted.Contains(p.member)", ""}}},
	{name: "the seeds miss a change without a rehearsal", search: "TestOutageSeeds", seed: 22, edits: []edit{noRehearsal}},
	{name: "the uploads of a drain are not bounded by the memory", story: "TestADrainToASlowBucketFits", edits: []edit{
		{"replication/upload/queue.go", " && q.inFlight < q.source.HeldBytesMax()", ""}}},
	{name: "without a quota a restore keeps all the writes in memory", story: "TestAFollowerInALongRestore", edits: []edit{
		{"replication/replica/restore.go", "case !d.shelving && unshelved", "case a.Quota.MemoryBytes == 0:\ncase !d.shelving && unshelved"}}},
	{name: "slow links empty the voters", story: "TestVotersThatSlowLinksHoldBack", edits: []edit{
		{"replication/protocol/voters.go", " || l.onlyLinksLag()", ""}}},
	{name: "the quorum changes while a backlog drains", story: "TestWritesGoOnThoughAChangeOfReplicasIsDueWhile", edits: []edit{
		{"replication/protocol/voters.go", " || len(l.spill.chunks) > 0", ""}}},
	{name: "a log that has spilled the tip does not count in a takeover", story: "TestATakeoverKeepsASpilledTail/far", edits: []edit{
		{"replication/protocol/closing.go", "m.holdsTip(s.Tip)", "m.log.contains(s.Tip)"}}},
	{name: "a log is trimmed before its entries are spilled", seed: 17, edits: []edit{
		{"replication/protocol/protocol.go", "min(m.storedTip().Index, m.settled)", "min(max(m.storedTip().Index, m.spill.through), m.settled)"}}},
	{name: "a spilled chunk is not synced", seed: 119, edits: []edit{
		{"storage/archive/spill.go", "err := f.Sync()", "err := error(nil)"}}},
	{name: "a follower that cannot spill goes on taking entries", story: "TestAFollowerThatCannotSpill", edits: []edit{
		{"replication/protocol/follow.go", "!m.spillStuck() && ", ""}}},
	{name: "the leader takes writes that no quorum can spill", story: "TestWritesAreRefusedWhileTheDisksHaveNoRoom", edits: []edit{
		{"replication/protocol/follow.go", "m.DiskFull || m.spill.failed", "false"}}},
	{name: "the spill is excused though the bucket works", story: "TestWritesThatOutrunAWorkingBucketStillWait", edits: []edit{
		{"replication/protocol/backlog.go", "min(max(l.backlog.excused, l.spilledOnTheWay()), l.spill.size)", "l.spill.size"}}},
}
