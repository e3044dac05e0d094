// Package leaseclock searches a model of the key leases' clock, in replica/absence.go and protocol/absence.go.
//
// A leader needs one voter for its quorum. In each tick that voter answers, is stalled, or has its Ack lost, which for
// several ticks is a cut. The bucket may be out, a follower may have sealed the epoch, and a lease may be renewed.
// All times count from now, so a run may be of any length.
package leaseclock

import "testing"

// These are in ticks.
const (
	progressTimeout = 2
	unseenMax       = 2 // half of BucketTimeout
	ttl             = progressTimeout + 1

	// The search ends at a longer silence, or at more time that is yet to be added.
	silenceMax, arrearsMax = 7, 6
)

// The ways to go wrong.
const (
	endsEarly    = "a lease ends before the time that was promised"
	losesHeld    = "a lease ends while its renewal waits at a follower"
	runsAhead    = "the clock runs ahead of real time"
	countsCut    = "a cut or an outage is added to the clock"
	forgetsStall = "a stall is not added to the clock"
	lastsTooLong = "a renewal allows for time that the clock cannot gain"
)

// rules are the shipped ones, if all are false.
type rules struct {
	neverCatchesUp, tellsOfStallOnce, ignoresSeal, runsWhileCutOff    bool
	givesNoCredit, creditsOnlyThisAbsence, keepsCredit, creditsOutage bool
	takesCutForStall, countsOutage, paysTwice                         bool
}

type conduct int8

const (
	answers conduct = iota
	stalls
	losesAck
)

// A tick is what the world does in one.
type tick struct {
	voter             conduct
	bucketOut, renews bool
	pauses            bool // a follower seals, if the lease is held through it, or else anything stops the clock for this tick
}

// An absence is the replica's, with what the protocol has noted of returns since it began.
type absence struct {
	began, paying            bool
	fromStall, fromElsewhere bool
	seen, unseen, owed       int8
}

// A truth is what really happened during an absence. No rule reads it.
type truth struct {
	ticks                       int8
	cut, sawBucket, interrupted bool
}

type state struct {
	absence
	silence, stalledFor int8 // since the last Ack that arrived
	mayGain             int8
	left                int8 // of the lease, on the clock

	held     bool // its holder renews with each Ack, through the follower that seals
	sealed   bool // which lasts, since only the end of the epoch brings that follower back
	promised int8 // in real time
	lag      int8 // of the clock behind real time, or less
	lostAcks int8
	truth    truth
	wrong    string
}

func (s *state) require(holds bool, wrong string) {
	if !holds && s.wrong == "" {
		s.wrong = wrong
	}
}

func (s *state) moveClock(by int8) { s.left, s.lag = max(s.left-by, 0), s.lag-by }

func (r rules) noteAbsence(s *state, bucketOut bool) {
	sawHead := s.began && !bucketOut
	if !s.began {
		s.began, s.fromStall, s.fromElsewhere, s.truth = true, false, false, truth{}
	}
	s.truth.ticks++
	s.truth.sawBucket, s.truth.interrupted = s.truth.sawBucket || !bucketOut, s.truth.interrupted || bucketOut

	s.unseen++
	mayCount := s.seen + min(s.unseen, unseenMax)
	if sawHead || r.countsOutage {
		s.seen, s.unseen = mayCount, 0
	}
	switch s.mayGain = mayCount + s.owed; {
	case r.givesNoCredit, r.neverCatchesUp:
		s.mayGain = 0
	case r.creditsOnlyThisAbsence:
		s.mayGain = mayCount
	case r.creditsOutage:
		s.mayGain = s.seen + s.unseen + s.owed
	}
}

func (r rules) settleAbsence(s *state) {
	switch {
	case s.began:
		var added int8
		if s.fromStall && !s.fromElsewhere && !r.neverCatchesUp {
			added = s.seen
		}
		t := s.truth
		s.require(added == 0 || !t.cut && t.sawBucket, countsCut)
		s.require(added == t.ticks || t.cut || t.interrupted || t.ticks == 1, forgetsStall) // a look at the head takes a tick
		s.absence, s.truth = absence{owed: s.owed + added, paying: true}, truth{}
		if !r.keepsCredit && !r.givesNoCredit {
			s.mayGain = s.owed
		}
	case s.paying:
		if s.moveClock(s.owed); r.paysTwice {
			s.moveClock(s.owed)
		}
		s.absence, s.mayGain = absence{}, 0
	}
}

func (r rules) receiveAck(s *state) {
	if s.silence > progressTimeout && s.began {
		stalled := s.silence <= s.stalledFor+progressTimeout || r.takesCutForStall
		s.fromStall, s.fromElsewhere = s.fromStall || stalled, s.fromElsewhere || !stalled
		s.truth.cut = s.truth.cut || s.lostAcks >= progressTimeout
	}
	s.silence, s.stalledFor, s.lostAcks = 0, 0, 0
}

func (s *state) renew() {
	s.left, s.promised = max(s.left, s.mayGain+ttl), ttl
	mostToGain := s.owed
	if s.began {
		mostToGain += s.seen + min(s.unseen, unseenMax)
	}
	s.require(s.mayGain <= mostToGain, lastsTooLong)
}

// step is Replica.Step: first the clock, and then the input.
func (r rules) step(s state, t tick) state {
	s.silence, s.promised, s.lag = s.silence+1, max(s.promised-1, 0), min(s.lag+1, arrearsMax+1)
	s.sealed = s.sealed || s.held && t.pauses
	switch {
	case s.sealed && !r.ignoresSeal, !s.held && t.pauses:
		s.truth.interrupted = s.began
	case s.silence > progressTimeout && !r.runsWhileCutOff:
		r.noteAbsence(&s, t.bucketOut)
	default:
		r.settleAbsence(&s)
		s.moveClock(1)
	}
	s.require(s.lag >= 0, runsAhead)
	s.require(s.left > 0 || s.promised == 0, endsEarly)
	s.require(s.left > 0 || !s.held, losesHeld)

	switch t.voter {
	case answers:
		r.receiveAck(&s)
	case stalls:
		s.stalledFor++
	case losesAck:
		if s.lostAcks++; r.tellsOfStallOnce {
			s.stalledFor = 0
		}
	}
	// Any other lease is renewed at the leader, or granted again if it has ended.
	if s.held && t.voter == answers && !s.sealed || !s.held && t.renews {
		s.renew()
	}
	return s
}

// search returns the ways in which the rules go wrong, and how many states it met. It stops at the wanted way.
func (r rules) search(want string) (wrong map[string]bool, states int) {
	wrong, seen := map[string]bool{}, map[state]bool{}
	for queue := []state{{}, {held: true, left: ttl}}; len(queue) > 0 && !wrong[want]; queue = queue[1:] {
		for voter := range losesAck + 1 {
			for bits := range 8 {
				switch n := r.step(queue[0], tick{voter, bits&1 != 0, bits&2 != 0, bits&4 != 0}); {
				case n.wrong != "":
					wrong[n.wrong] = true
				case n.silence <= silenceMax && n.owed+n.truth.ticks <= arrearsMax && !seen[n]:
					seen[n], queue = true, append(queue, n)
				}
			}
		}
	}
	return wrong, len(seen)
}

func TestTheClockCatchesUpWithStallsAndShortensNoPromise(t *testing.T) {
	wrong, states := rules{}.search("")
	t.Log(states, "states")
	for w := range wrong {
		t.Error(w)
	}
}

func TestEachMistakeInCatchingUpIsCaught(t *testing.T) {
	for r, want := range map[rules]string{
		{neverCatchesUp: true}:         forgetsStall,
		{tellsOfStallOnce: true}:       forgetsStall,
		{ignoresSeal: true}:            losesHeld,
		{runsWhileCutOff: true}:        losesHeld,
		{givesNoCredit: true}:          endsEarly,
		{creditsOnlyThisAbsence: true}: endsEarly,
		{keepsCredit: true}:            lastsTooLong,
		{creditsOutage: true}:          lastsTooLong,
		{takesCutForStall: true}:       countsCut,
		{countsOutage: true}:           countsCut,
		{paysTwice: true}:              runsAhead,
	} {
		if wrong, _ := r.search(want); !wrong[want] {
			t.Errorf("%+v: want %q, got %v", r, want, wrong)
		}
	}
}
