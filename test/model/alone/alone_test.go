// Package alone checks every state of a small model of a node that is its own quorum.
//
// One process is the only voter. It confirms writes, puts heads, and may die or lose its lease. Its disk may be
// copied at any moment, and a successor may start on the original, on the copy or on nothing, beside it or after it.
// A successor that wins must have every confirmed write, and the first process must serve no more.
package alone

import "testing"

const writesMax = 3

type disk struct {
	remembers, originalFiles bool
	length                   int8
}

type state struct {
	// The first process.
	dead, lapsed      bool
	synced, confirmed int8
	// The head: how often it was put, and what it says of the disk.
	counter, described int8

	copy disk // zero until one is made

	// The successor.
	started, sameLock bool
	found             disk
	judged            int8 // the counter of the head that it goes by
	judgedLength      int8
	waited            bool // for that head's lease
	won               bool
}

// mistakes are departures from the protocol, each of which the check must catch.
type mistakes struct{ servesWithoutLease, noWait, anyFiles, anyLength, anyDisk, blindBid bool }

func (s state) serves(m mistakes) bool { return !s.dead && (!s.lapsed || m.servesWithoutLease) }

func (s state) safe(m mistakes) bool {
	return !s.won || !s.serves(m) && s.found.length >= s.confirmed
}

// unnoticeable is the case that the guarantees leave out: a snapshot of the whole volume, which
// lacks confirmed writes, but none that the head tells of.
func (s state) unnoticeable() bool {
	return s.found.originalFiles && s.described <= s.found.length && s.found.length < s.confirmed
}

func (s state) steps(m mistakes, visit func(state)) {
	step := func(enabled bool, do func(*state)) {
		if next := s; enabled {
			do(&next)
			visit(next)
		}
	}
	step(!s.dead && s.synced < writesMax, func(s *state) { s.synced++ })
	step(s.serves(m), func(s *state) { s.confirmed = s.synced })
	step(!s.dead && !s.won && s.counter < writesMax, func(s *state) { s.counter, s.described, s.lapsed = s.counter+1, s.synced, false })
	step(true, func(s *state) { s.lapsed = true })
	step(true, func(s *state) { s.dead = true })
	for _, wholeVolume := range []bool{false, true} {
		step(!s.started, func(s *state) { s.copy = disk{true, wholeVolume, s.synced} })
	}

	start := func(s *state, d disk) { s.started, s.found, s.judged, s.judgedLength = true, d, s.counter, s.described }
	step(!s.started && s.dead, func(s *state) { start(s, disk{true, true, s.synced}); s.sameLock = true })
	step(!s.started && s.dead, func(s *state) { start(s, disk{true, true, s.synced}) }) // after a restart of the machine
	step(!s.started, func(s *state) { start(s, s.copy) })
	step(s.started, func(s *state) { s.judged, s.judgedLength, s.waited = s.counter, s.described, false })
	// A lease has lapsed by the time that its head has been watched for longer. A later head has a lease of its own.
	step(s.started && (s.lapsed || s.judged != s.counter), func(s *state) { s.waited = true })

	fits := s.found.remembers && (s.found.originalFiles || m.anyFiles) && (s.found.length >= s.judgedLength || m.anyLength)
	over := s.sameLock || s.waited || m.noWait
	step(s.started && (fits || m.anyDisk) && over && (s.judged == s.counter || m.blindBid) && !s.unnoticeable(), func(s *state) { s.won = true })
}

// explore visits every state that can be reached, until it finds one that is not safe.
func explore(m mistakes) (wins int, unsafe *state) {
	seen, queue := map[state]bool{{}: true}, []state{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		if !queue[0].safe(m) {
			return wins, &queue[0]
		}
		if queue[0].won {
			wins++
		}
		queue[0].steps(m, func(next state) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return wins, nil
}

func TestTheOnlyVotersSuccessorHasEveryWriteAndNoRival(t *testing.T) {
	if wins, unsafe := explore(mistakes{}); unsafe != nil || wins == 0 {
		t.Fatalf("%d states have a successor, and this one is not safe: %+v", wins, unsafe)
	}
}

func TestTheModelCatchesEachMistake(t *testing.T) {
	for _, m := range []mistakes{{servesWithoutLease: true}, {noWait: true}, {anyFiles: true}, {anyLength: true}, {anyDisk: true}, {blindBid: true}} {
		if _, unsafe := explore(m); unsafe == nil {
			t.Errorf("%+v loses nothing", m)
		}
	}
}
