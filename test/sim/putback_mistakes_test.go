package sim

// These mistakes let a head or a machine that was put back go unnoticed.
func init() {
	mistakes = append(mistakes,
		mistake{name: "a quorum that was heard a moment ago does for the records", story: "TestALeaderGoesByNoHeadThatWasAwayForAMoment", edits: []edit{
			{"replication/protocol/announce.go", announceReadsRecords, `map[bool]func(bool, string, func(bool, error)){
				false: l.learnNodes, true: func(_ bool, _ string, done func(bool, error)) { done(true, nil) },
			}[l.serving() && l.quorumBacks()](!a.checked, "", func(final bool, err error) {`}}},
		mistake{name: "a leader that was away reads only the records", story: "TestALeaderThatWasAwayHaltsAtItsSuccessorsChunks", edits: []edit{
			{"replication/protocol/directory.go", "m.noteSeen(k)", ""}}},
		mistake{name: "a leader that has just heard its voters looks for no successor", story: "TestALeaderThatWasAwayHaltsAtItsSuccessorsChunks", edits: []edit{
			{"replication/protocol/directory.go", "len(l.head.Voters) == 0 && l.unrivalled()", "l.backed()"}}},
		mistake{name: "a follower replaces entries of its leader's own epoch", story: "TestALeaderThatIsPutBackWithItsMemoryGivesWay", edits: []edit{
			{"replication/protocol/follow.go", " || m.contradicts(a)", ""}}},
		mistake{name: "an acknowledgement may go beyond the leader's log", story: "TestALeaderThatIsPutBackWithItsMemoryGivesWay", edits: []edit{
			{"replication/protocol/protocol.go", "m.checkOwnEntries(msg.Last)", ""}}},
		mistake{name: "a leader that was put back keeps its own entries", story: "TestALeaderThatIsPutBackWithItsMemoryAndThenRestarted", edits: []edit{
			{"replication/protocol/amnesia.go", "m.disk.synced, m.disk.replace = 0, true", ""}}},
		mistake{name: "a leader that was put back seals its epoch", story: "TestALeaderThatIsPutBackWithItsMemorySealsNothing", edits: []edit{
			{"replication/protocol/takeover.go", "m.disowned() || ", ""}}},
		mistake{name: "a leader that was put back takes over", story: "TestALeaderThatIsPutBackWithItsMemoryDoesNotSucceedItself", edits: []edit{
			{"replication/protocol/leaderless.go", "!m.disowned() && ", ""}}},
		mistake{name: "a leader takes a head that it does not remember for its own", story: "TestALeaderThatIsPutBackWithItsMemoryDoesNotSucceedItself", edits: []edit{
			{"replication/protocol/lease.go", "m.checkOwnHead(&v.Head)", ""}}},
	)
}
