// Package replicas checks every state of a small model of how a leader changes its voters and their quorum.
//
// The model follows one write, which may be appended at any moment of any number of changes. A takeover
// from a head hears all but quorum-1 of its voters. So it finds a confirmed write if that head names the
// write or a quorum of its voters hold it. That must be true of whichever head the bucket has.
package replicas

import (
	"math/bits"
	"testing"
)

const nodes = 5

// A set has a bit for each node.
type set uint8

func (s set) size() int8 { return int8(bits.OnesCount8(uint8(s))) }

type head struct {
	voters   set
	replicas int8
	flushed  bool // it names the write
}

func (h head) quorum() int8 { return h.replicas/2 + 1 }

type state struct {
	bucket, known head // the leader knows the second to have landed
	change        head // zero if there is none
	afterWrite    bool // the change began after the write was appended
	put           head // in doubt, or zero
	putsChange    bool

	appended, confirmed bool
	holders             set
}

// mistakes are departures from the protocol, each of which the check must catch.
type mistakes struct{ quorumChangesUnderVoters, oldSetAlone, putAtOnce bool }

// held is the leader's count, which always goes by the quorum of the head that it knows.
func (s state) held(voters set) bool {
	return s.known.flushed || (voters&s.holders).size() >= s.known.quorum()
}

func (s state) safe() bool {
	return !s.confirmed || s.bucket.flushed || (s.bucket.voters&s.holders).size() >= s.bucket.quorum()
}

func (s state) steps(m mistakes, visit func(state)) {
	step := func(enabled bool, do func(*state)) {
		if next := s; enabled {
			do(&next)
			visit(next)
		}
	}
	changing, putting := s.change != head{}, s.put != head{}
	step(true, func(s *state) { s.appended = true })
	for n := range nodes {
		step(s.appended, func(s *state) { s.holders |= 1 << n })
	}
	step(s.held(s.known.voters) && (!changing || m.oldSetAlone || s.held(s.change.voters)), func(s *state) { s.confirmed = true })

	for replicas := int8(1); replicas <= nodes && !changing; replicas++ {
		for voters := range set(1 << nodes) {
			next := head{voters: voters, replicas: replicas}
			fits := next.quorum() <= voters.size() && voters.size() <= replicas && (replicas == s.known.replicas || m.quorumChangesUnderVoters)
			step(voters == 0 || fits, func(s *state) { s.change, s.afterWrite = next, s.appended })
		}
	}
	step(!s.putsChange, func(s *state) { s.change, s.afterWrite = head{}, false })

	for _, flushed := range []bool{s.known.flushed, s.appended} {
		step(!putting, func(s *state) { s.put = head{s.known.voters, s.known.replicas, flushed} })
		step(!putting && changing && (!s.afterWrite || flushed || s.held(s.change.voters) || m.putAtOnce), func(s *state) {
			s.put, s.putsChange = head{s.change.voters, s.change.replicas, flushed}, true
		})
	}
	step(putting, func(s *state) { s.bucket = s.put })
	step(putting && s.bucket == s.put, func(s *state) {
		if s.putsChange {
			s.change, s.afterWrite = head{}, false
		}
		s.known, s.put, s.putsChange = s.put, head{}, false
	})
}

// explore visits every state that can be reached, until it finds one that is not safe.
func explore(m mistakes) (states int, unsafe *state) {
	first := state{bucket: head{replicas: 3}, known: head{replicas: 3}}
	seen, queue := map[state]bool{first: true}, []state{first}
	for ; len(queue) > 0; queue = queue[1:] {
		if !queue[0].safe() {
			return len(seen), &queue[0]
		}
		queue[0].steps(m, func(next state) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return len(seen), nil
}

func TestNoChangeOfReplicasLosesAConfirmedWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it visits millions of states")
	}
	t.Parallel()
	states, unsafe := explore(mistakes{})
	if unsafe != nil {
		t.Fatalf("a takeover can miss the write in %+v", *unsafe)
	}
	t.Logf("%d states", states)
}

func TestTheModelCatchesEachMistake(t *testing.T) {
	if testing.Short() {
		t.Skip("it visits millions of states")
	}
	t.Parallel()
	for _, m := range []mistakes{{quorumChangesUnderVoters: true}, {oldSetAlone: true}, {putAtOnce: true}} {
		if _, unsafe := explore(m); unsafe == nil {
			t.Errorf("%+v loses nothing", m)
		}
	}
}
