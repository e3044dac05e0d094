package sim

func init() {
	for _, m := range successionMistakes {
		m.search = "TestSuccessionSeeds"
		mistakes = append(mistakes, m)
	}
}

var shutsUnheard = edit{"replication/protocol/succession.go", "case !l.hearsVoters():", "case false:"}

var successionMistakes = []mistake{
	{name: "a bound leader's head names what is not committed", story: "TestALeaderThatHasAnHeirTakesNothing", edits: []edit{
		{"replication/protocol/succession.go", "!l.bound() || index <= l.committed", "true"}}},
	{name: "the head vouches for a bound leader", story: "TestALeaderThatHasAnHeirTakesNothing", edits: []edit{
		{"replication/protocol/readindex.go", "!l.bound() && l.headProbe", "l.headProbe"}}},
	{name: "a bound leader that wakes goes by the head", story: "TestALeaderThatHasAnHeirTakesNothing", edits: []edit{
		{"replication/protocol/succession.go", "l.stallProbe != 0 || ", ""}}},
	{name: "a bound leader vouches for the present", story: "TestADeposedLeadersHeadDoesNotVouch", edits: []edit{
		{"replication/protocol/succession.go", "min(l.wall, l.succession.ledWall)", "l.wall"}}},
	{name: "the line is shut without a quorum", story: "TestALeaderThatHasAnHeirTakesNothing", edits: []edit{
		{"replication/protocol/succession.go", "case l.vouchedBy(l.head.Voters, &pendingRead{probe: s.shutProbe}):", "default:"}, shutsUnheard}},
	{name: "the line opens before a quorum has what the bucket confirmed", story: "TestTheLineDoesNotOpenBefore", edits: []edit{
		{"replication/protocol/succession.go", " && l.quorumIndex(l.head.Voters) >= max(l.opening, newest.Tip.Index)", ""}}},
	{name: "the voters change under an open line", story: "TestTheVotersDoNotChangeUntil", edits: []edit{
		{"replication/protocol/flush.go", "changed := !l.bound() && ", "changed := "}, noRehearsal}},
	{name: "a bound leader's word closes its epoch", story: "TestALeaderThatMayHaveAnHeirDoesNot", edits: []edit{
		{"replication/protocol/closing.go", " && !m.bound()", ""}}},
	{name: "a voter seals for an heir though the line is shut", story: "TestAVoterThatMissedTheShuttingOfTheLine", edits: []edit{
		{"replication/protocol/heir.go", "m.line.Award == a.ID && ", ""}}},
	{name: "an heir takes one seal too few", seed: 2129, edits: []edit{
		{"replication/protocol/heir.go", "len(reports) >= m.head.Quorum", "len(reports) >= m.head.Quorum-1"}}},
	{name: "an heir seals only the present epoch", story: "TestVotersThatHaveSealedForALateTurn", edits: []edit{
		{"replication/protocol/closing.go", "= a.turn-1,", "= 0,"}}},
	{name: "a bid seals no turn", story: "TestVotersThatHaveSealedForABid", edits: []edit{
		{"replication/protocol/closing.go", ", Through: m.head.LastEpoch()", ""}}},
	{name: "a saved log seals no turn", story: "TestANodeThatHasSealedEveryTurn", edits: []edit{
		{"replication/protocol/savelog.go", "m.seal(m.head.LastEpoch(), true)", "m.seal(0, true)"}}},
	{name: "an heir has an outage lease of its own", story: "TestHeirsShareOneOutageLease", edits: []edit{
		{"replication/protocol/heir.go", "inheritedEnd: m.line.Until", "inheritedEnd: m.now + m.head.OutageLease()"}}},
	{name: "an heir forgets when a quorum was last heard", story: "TestAnHeirThatSleepsBeforeAndAfter", edits: []edit{
		{"replication/protocol/heir.go", "quorumAt: m.line.QuorumAt", "quorumAt: m.now"}}},
	{name: "voters that slept for a lease go on as heirs", story: "TestHeirsThatSleptForALease", edits: []edit{
		{"replication/protocol/heir.go", "quorumAt: m.line.QuorumAt", "quorumAt: m.now"},
		{"replication/protocol/heir.go", " || !m.wouldInheritLease()", ""}}},
	{name: "a voter that was away for a lease takes a turn", story: "TestAnHeirServesThoughItWasAwayForALease", edits: []edit{
		{"replication/protocol/heir.go", " || !m.wouldInheritLease()", ""}}},
	{name: "a deaf leader shuts the line", story: "TestAnHeirReplacesALeaderThatGoesDeaf", edits: []edit{shutsUnheard}},
	{name: "an heir that has no outage lease stays", story: "TestAnHeirWhoseTimesRunOut", edits: []edit{
		{"replication/protocol/stepdown.go", "if l.inheritedNothing() {", "if false {"}}},
	{name: "an heir that has no outage lease takes its voters' away", story: "TestAnHeirWhoseTimesRunOut", edits: []edit{
		{"replication/protocol/succession.go", " || !l.hasTimesToTell()", ""}}},
	{name: "an heir that has lost its turn asks for the next at once", story: "TestFourHeirsOnSlowLinks", edits: []edit{
		{"replication/protocol/leaderless.go", ", v.yieldUntil)", ")"}}},
	{name: "a voter forgets the outage lease at an heir's first word", story: "TestTheOutageLeaseOutlastsAnHeir", edits: []edit{
		{"replication/protocol/heir.go", "line.Until == 0", "false"}}},
	{name: "a bound leader leaves a sealed voter out until the bucket is back", story: "TestAVoterThatSealedForAnHeirWho", edits: []edit{
		{"replication/protocol/seal.go", ", l.heirMayFollow():", ":"}}},
	{name: "a bound leader drops a voter that has sealed for an heir", story: "TestAVoterThatSealsInVain", edits: []edit{
		{"replication/protocol/succession.go", "l.bound() && l.sealMet != 0 &&", "false &&"}, noRehearsal}},
	{name: "a bound leader sets out to change its voters as an outage begins", story: "TestAVoterThatDiesEarly", edits: []edit{
		{"replication/protocol/outage.go", "len(l.spill.chunks) > 0 || l.bound()", "len(l.spill.chunks) > 0"}, noRehearsal}},
	{name: "a voter waits to be called one before it times an heir", story: "TestAnHeirThatFallsSilent", edits: []edit{
		{"replication/protocol/liveness.go", " || m.bound() && m.head.Voters.Contains(m.Self)", ""}}},
	{name: "a guest is given a vote", story: "TestAGuestGetsNoVote", edits: []edit{
		{"replication/protocol/follow.go", " || m.guest", ""}}},
	{name: "a guest seals", story: "TestAGuestAnswersNoRequest", edits: []edit{
		{"replication/protocol/closing.go", "m.guest || ", ""}}},
	{name: "a guest writes to the bucket", story: "TestAGuestGetsNoVote", edits: []edit{
		{"replication/protocol/guest.go", "m.trimLog()", "m.trimLog(); m.keepRecord()"}}},
	{name: "a guest takes a state without the backlog before it", story: "TestAGuestWithAnOld", edits: []edit{
		{"replication/loan/borrower.go", "for after != t.at {", "for false {"}}},
	{name: "a copy of a running node is lent a state", story: "TestOnlyAFollowerLends", edits: []edit{
		{"replication/protocol/guest.go", "speaks := p != nil", "speaks := false"}}},
	{name: "a bound leader waits for its voters for ever", story: "TestAnOpenLineStopsALeader", edits: []edit{
		{"replication/protocol/stepdown.go", "if l.stranded() {", "if false {"}}},
}
