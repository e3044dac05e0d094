package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func init() {
	const caretaker, dismissal, takeover = "replication/protocol/caretaker.go", "replication/protocol/dismissal.go", "replication/protocol/takeover.go"
	const cutOff = "TestAWinnerThatIsCutOffServesNothingWhileACaretakerDoes"
	mistakes = append(mistakes,
		mistake{name: "a winner dismisses nobody", story: cutOff, edits: []edit{
			{"replication/protocol/announce.go", " && l.dismissCaretakers()", ""}}},
		mistake{name: "a seal counts as a dismissal", story: cutOff, edits: []edit{
			{takeover, "return !r.Final", "return false"}}},
		mistake{name: "the word of a winner that dismissed nobody", story: cutOff, edits: []edit{
			{"replication/protocol/closing.go", " && m.cleared == epoch", ""}}},
		mistake{name: "a voter that is dismissed vouches", story: "TestACaretakerThatHearsOnlyADismissedVoter", edits: []edit{
			{caretaker, "c.Epoch <= m.dismissed || ", ""},
			{caretaker, "v.Committed.Index > c.committed.Index || ", ""}}},
		mistake{name: "a caretaker goes by an old answer", story: "TestACaretakerThatHearsOnlyADismissedVoter", edits: []edit{
			{caretaker, "caretakersRead{c.probe + 1, done}", "caretakersRead{1, done}"}}},
		mistake{name: "a winner dismisses before it is announced", story: "TestReadsGoOnThoughTheLeaderStallsWhileListingsAreRefused", edits: []edit{
			{"replication/protocol/announce.go", "alone := l.traceWin()", "alone := l.dismissCaretakers() && l.traceWin()"}}},
		mistake{name: "a caretaker forgets the voters that are in doubt", story: "TestACaretakerNeedsTheVotersThatItsLastPutNames", edits: []edit{
			{caretaker, "sets = append(sets, l.change.voters)", ""}}},
		mistake{name: "a caretaker lacks what its last put names", story: "TestNoCaretakerLacksWhatAReadOnlyNodeShows", edits: []edit{
			{caretaker, "named = l.put.head.Tip", ""}}},
		mistake{name: "a caretaker has no read lease", story: "TestACaretakerThatWasGivenUp", edits: []edit{
			{caretaker, "min(c.until, c.quorumAt+c.gapMax)", "c.quorumAt+c.gapMax"}}},
		mistake{name: "a caretaker outlasts a gap", story: "TestACaretakerThatWasFrozen", edits: []edit{
			{caretaker, "min(c.until, c.quorumAt+c.gapMax)", "c.until"}}},
		mistake{name: "a bid shortens the lease under a caretaker", story: "TestACaretakerThatWasFrozen", edits: []edit{
			{"replication/protocol/closing.go", "m.Lease < m.head.Lease", "false"}}},
		mistake{name: "a node vouches after it has saved its log", story: "TestAVoterThatHasSavedItsLogVouches", edits: []edit{
			{"replication/protocol/savelog.go", "m.head.LastEpoch(), true", "m.head.LastEpoch(), false"}}},
		mistake{name: "a voter without its volume vouches for a caretaker", story: "TestACaretakerNeedsVotersWithTheirVolumes", edits: []edit{
			{caretaker, "if !m.HoldsDisk() {", "if false {"}}},
		mistake{name: "a caretaker trusts its memory", story: "TestALeaderThatIsPutBackWithItsMemoryTakesNoCare", edits: []edit{
			{caretaker, "if v.Committed.Index > c.committed.Index || v.Last.Epoch == c.epoch && !m.Holds(v.Last) {", "if false {"}}},
		mistake{name: "a caretaker sends no entries", story: "TestAFollowerThatLagsCatchesUpFromTheCaretaker", edits: []edit{
			{caretaker, "if v.Lacks && ", "if false && "}}},
		mistake{name: "a node that is stopping keeps its dismissal back", story: "TestAWinnerNeedsNoMoreOfAVoterThatIsStopping", edits: []edit{
			{"replication/protocol/closing.go", "s.Final || m.departure.requested", "s.Final"}}},
		mistake{name: "a winner waits for its voters for ever", story: "TestAWinnerThatHasLostItsVotersSavesItsLog", edits: []edit{
			{"replication/protocol/stepdown.go", "if l.dismissalFailed() {", "if false {"}}},
		mistake{name: "a dead leader is dismissed only once the bucket is back", story: "TestATakeoverEndsThoughAVoterRestarts", edits: []edit{
			{dismissal, "if noCaretaker && ", "if noCaretaker && false && "}}},
		mistake{name: "a caretaker that is heard is dismissed early", story: "TestACaretakerAnswersReadsForMinutes", edits: []edit{
			{dismissal, "return m.ward.epoch > m.dismissed && ", "return false && "}}},
		mistake{name: "a caretaker is dismissed early before its first answers", story: "TestANewCaretakerOutlasts", edits: []edit{
			{dismissal, "c != nil && m.now < c.since+m.quorumPatience()", "c != nil && false"}}},
		mistake{name: "a voter obeys a winner that it has sealed out", story: "TestAWinnerThatWasSealedOutDismissesNobody", edits: []edit{
			{dismissal, "if outdated && ", "if outdated && false && "}}},
	)
}

// leaveCaretaker has the followers seal out a leader that has stalled. The bid lands after so long, and the other follower makes none.
func (w *world) leaveCaretaker(bidTakes time.Duration) (caretaker, bidder, other *node) {
	caretaker = w.holder()
	resume := pause(w, caretaker)
	bidder, other = w.holdUpAPlainBid(bidTakes, w.others(caretaker))
	setWeather(outOfReach, caretaker, other)
	resume()
	return caretaker, bidder, other
}

// readAllAlong reads at the nodes ten times a second, and returns the share of those reads that were answered within a second.
func (w *world) readAllAlong(d time.Duration, nodes ...*node) float64 {
	var asked, answered float64
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		for _, n := range nodes {
			asked++
			n.process.read(second, func() { answered++ })
		}
	}
	w.runFor(second)
	return answered / asked
}

// seemDead breaks a node's streams, and has the others' next attempts refused.
func (w *world) seemDead(n *node) {
	resetStreams(w, n)
	for _, other := range w.others(n) { // the simulated network refuses only for a dead process
		other.process.do(n.index, func() { other.process.replica.PeerDown(n.name, true) })
	}
}

func TestACaretakerAnswersReadsForMinutesAndCommitsNothing(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.leaveCaretaker(time.Hour)
		w.runFor(second)
		shown := w.shown
		w.expect(w.readAllAlong(4*w.config.Lease, w.nodes...) == 1, "every read is answered")
		w.expect(w.shown == shown, "nothing is committed")
		for _, p := range w.processes() {
			s := p.replica.Status()
			w.expect(s.Serves && s.ReadsOnly && !s.Ready && s.WaitingFor != "", "every node says that it only reads, and why")
		}
		w.clearWeather()
	})
}

func TestAWinnerThatIsCutOffServesNothingWhileACaretakerDoes(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		caretaker, bidder, other := w.leaveCaretaker(second)
		w.runFor(500 * ms)
		heal := w.isolate(bidder)
		bidder.weather = weather{}
		w.finely("the bid has landed", func() bool { return w.holder() == bidder })
		w.expect(w.readAllAlong(w.config.Lease, caretaker, other) == 1, "every read is answered")
		heal()
		w.clearWeather()
	})
}

func TestACaretakerThatHearsOnlyADismissedVoterAnswersNoRead(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		caretaker, bidder, other := w.leaveCaretaker(2 * second)
		w.runFor(second)
		heal := w.partition([]*node{caretaker}, []*node{bidder})
		bidder.weather = weather{}
		w.readAllAlong(2*second, caretaker, other)
		w.awaitService(2*second, bidder, other)
		w.expect(w.readAllAlong(second, caretaker) == 0, "the caretaker answers no read")
		heal()
		w.clearWeather()
	})
}

// The put that replaces a voter lands, and the leader does not learn of it. That voter then returns.
func TestACaretakerNeedsTheVotersThatItsLastPutNames(t *testing.T) {
	tell(t, usualPlan(4, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		old := w.holder()
		voters, learner := w.votersAndLearner()
		dropped, side := voters[0], []*node{voters[1], learner}
		rejoin := w.isolate(dropped)
		w.finely("the voters change", func() bool { return w.head.Voters.Names(learner.name) })
		heal := both(old.cutFromBucket(), w.partition([]*node{old, dropped}, side))
		w.awaitService(3*second, side...)
		w.finely("the voter has seen the next epoch", func() bool { return dropped.process.head.Epoch == w.head.Epoch })
		dropped.weather = outOfReach
		rejoin()
		w.expect(w.readAllAlong(3*second, old) == 0, "the old leader answers no read")
		heal()
		w.clearWeather()
		w.idle = false
	})
}

func TestNoCaretakerLacksWhatAReadOnlyNodeShows(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		setWeather(outOfReach, w.others(old)...)
		reconnect := w.isolate(old)
		w.runFor(second)
		old.process.write(w.newWrite(old.process), second)
		w.finely("a head has entries that are not committed", func() bool { return w.head.Tip.Index > w.shown })
		heal := old.cutFromBucket()
		w.seemDead(old)
		w.runFor(500 * ms)
		reconnect()
		w.readAllAlong(w.config.Lease*3/2, w.nodes...)
		heal()
		w.clearWeather()
	})
}

func TestACaretakerThatWasGivenUpAnswersNoRead(t *testing.T) {
	tellWithOutageLease(t, readLeasePlan(10*second), func(w *world) {
		began := w.now
		w.leaveCaretaker(time.Hour)
		w.runFor(shortReadLease / 2)
		w.requireReadsAtLeast()
		w.runFor(began + shortReadLease*11/10 - w.now) // as a recovery does
		w.recoverElsewhere()
		w.runFor(3 * second)
	})
}

// A recovery watches the head for as long as the lease in it, which is the winner's.
func TestACaretakerThatWasFrozenThroughARecoveryAnswersNoRead(t *testing.T) {
	t.Parallel()
	for _, share := range []time.Duration{1, 3} {
		t.Run(fmt.Sprint("a lease of 1/", int(share)), func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				for _, n := range w.others(w.holder()) {
					n.process.replica.Lease /= share
				}
				_, bidder, _ := w.leaveCaretaker(500 * ms)
				bidder.weather = outOfReach
				w.finely("the bid has landed", func() bool { return w.holder() == bidder })
				w.runFor(second)
				resume := both(pause(w, bidder), pauseOthers(w, bidder))
				w.runFor(w.head.Lease * 12 / 10)
				w.recoverElsewhere()
				resume()
				w.runFor(3 * second)
			})
		})
	}
}

func TestAVoterThatHasSavedItsLogVouchesForNoCaretaker(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		caretaker, bidder, other := w.leaveCaretaker(time.Hour)
		heal := w.isolate(other)
		other.weather = weather{}
		w.await(2*w.config.Lease, func() string { return map[bool]string{true: "it has not saved its log"}[other.process.final == 0] })
		other.weather = outOfReach
		heal()
		w.expect(w.readAllAlong(2*second, caretaker, bidder) == 1, "the other two answer every read")
		w.clearWeather()
	})
}

// The leader steps down late, since it hears only the bidder. That one has been asking at each heartbeat, which is less than a round trip.
func TestANewCaretakerOutlastsTheRequestsToDismissItThatAreOnTheirWay(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		caretaker, bidder, other := w.leaveCaretaker(time.Hour)
		heal := w.isolate(other)
		w.path(caretaker, bidder).delay = 2 * w.config.Heartbeat
		w.finely("the leader has stepped down", func() bool { return caretaker.process.replica.Route().Leader == "" })
		w.runFor(second)
		w.expect(w.readAllAlong(2*second, caretaker, bidder) == 1, "those two answer every read")
		w.path(caretaker, bidder).delay = 0
		heal()
		w.clearWeather()
	})
}

func TestACaretakerNeedsVotersWithTheirVolumes(t *testing.T) {
	t.Parallel()
	for whose := range 2 {
		t.Run(fmt.Sprint(whose), func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				caretaker, bidder, other := w.leaveCaretaker(time.Hour)
				w.runFor(second)
				heal := both(w.isolate(bidder), failingDisk(w, []*node{caretaker, other}[whose]))
				w.runFor(2 * protocol.DiskWait)
				w.expect(w.readAllAlong(3*second, caretaker, other) == 0, "no read is answered")
				heal()
				w.clearWeather()
			})
		})
	}
}

// It hears first of the next epoch, whose winner cannot serve.
func TestALeaderThatIsPutBackWithItsMemoryTakesNoCare(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, resume := w.putLeaderBack(2)
		setWeather(weather{refusesLists: true}, w.nodes...)
		w.finely("another has won", func() bool { return w.holder() != old })
		w.runFor(second)
		resetStreams(w, old)
		resume()
		w.readAllAlong(3*second, old)
		w.clearWeather()
		w.idle = false
	})
}

func TestAFollowerThatLagsCatchesUpFromTheCaretaker(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, behind := w.holder(), w.follower()
		reconnect := w.cut([]*node{old}, []*node{behind})
		setWeather(outOfReach, w.nodes...)
		w.awaitService(second, old)
		heal := w.isolate(old)
		w.seemDead(old)
		w.runFor(200 * ms)
		w.expect(behind.process.replica.Status().Last.Index < w.shown, "the follower lags")
		heal()
		reconnect()
		w.runFor(3 * second)
		w.requireReadsAtLeast()
		w.clearWeather()
	})
}

func TestReadsResumeAtALeaderWhoseOnlyLiveFollowerHasSealed(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader := w.holder()
		resume := pause(w, leader)
		bidder, other := w.holdUpAPlainBid(time.Hour, w.others(leader))
		bidder.kill()
		heal := bucketOutage(w, nil)
		resume()
		w.runFor(w.config.Lease * 5 / 6)
		w.expect(w.readAllAlong(w.config.Lease, leader, other) == 1, "every read is answered")
		heal()
		w.clearWeather()
		bidder.start()
	})
}

func TestAWinnerNeedsNoMoreOfAVoterThatIsStopping(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		winner, stopping := w.others(old)[0], w.others(old)[1]
		old.kill()
		stopping.process.do(stopping.index, stopping.process.replica.Leave)
		w.finely("it has won", func() bool { return w.holder() == winner })
		stopping.kill()
		w.awaitService(2*second, winner)
		old.start()
		stopping.start()
	})
}

func TestAWinnerThatHasLostItsVotersSavesItsLog(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		old.kill()
		w.finely("another has won", func() bool { return w.holder() != old })
		winner := w.holder()
		for _, n := range w.others(winner) {
			n.kill()
		}
		w.runFor(2 * w.config.Lease)
		w.expect(winner.process.final != 0, "it has saved its log")
		for _, n := range w.others(winner) {
			n.start()
		}
	})
}

// The winner stalls in its turn, and the others seal its epoch for a bid that gets no answer.
func TestAWinnerThatWasSealedOutDismissesNobody(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		caretaker, winner, other := w.leaveCaretaker(second)
		w.runFor(500 * ms)
		winner.weather = weather{refusesLists: true}
		w.finely("the others follow the winner", func() bool { return other.process.head.Holder.Name == winner.name })
		heal := w.isolate(winner)
		w.holdUpAPlainBid(time.Hour, []*node{caretaker, other})
		setWeather(outOfReach, caretaker, other)
		winner.weather = weather{}
		w.runFor(second)
		heal()
		w.expect(w.readAllAlong(2*second, caretaker, other) == 1, "every read is answered")
		w.clearWeather()
	})
}

// The restarted voter could not answer for the one that sealed, unless the dead leader's node answered too.
func TestATakeoverEndsThoughAVoterRestartsWhileTheBucketHoldsItUp(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]weather{"the bid": {refusesPuts: true}, "the announcement": {refusesLists: true}} {
		for how, end := range map[string]func(*node){"killed": (*node).kill, "without power": (*node).losePower} {
			t.Run(name+", "+how, func(t *testing.T) {
				tell(t, usualPlan(3, 3), func(w *world) {
					old := w.holder()
					rest := w.others(old)
					setWeather(held, rest...)
					old.kill()
					w.runFor(4 * second)
					other := rest[0]
					if other == w.holder() || other.process.permit.HeadEpoch != 0 {
						other = rest[1]
					}
					end(other)
					other.weather = weather{}
					other.start()
					w.runFor(second)
					w.clearWeather()
					w.awaitService(w.config.Lease, rest...)
					old.start()
				})
			})
		}
	}
}
