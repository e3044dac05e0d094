// Package leave searches a model of a learner that stops, and of a recovery that follows the loss of the voters.
package leave

import "testing"

const writesMax = 3

// rules can each be left out, to show that the search would notice.
type rules struct {
	waitsForBucket bool // without a leader, a node leaves only once its log is flushed or saved
	recordsEnd     bool // a recovery asks for a node that has left with more than it keeps
	asksForGuests  bool // and for one that has a pass
}

// A state counts entries, since there is one history.
type state struct {
	written, flushed int
	leaderLost       bool

	held, saved    int  // by the learner
	sealed         bool // so its saved log is final
	stopped, guest bool
	pass           bool

	left        bool // its record says so
	recordedEnd int
	leftAlone   bool // it exited cleanly, with no leader
}

func (r rules) next(s state) (all []state) {
	step := func(possible bool, change func(*state)) {
		if n := s; possible {
			change(&n)
			all = append(all, n)
		}
	}
	leave := func(n *state) { n.stopped, n.left, n.recordedEnd, n.leftAlone = true, true, n.held, n.leaderLost }
	member := !s.stopped && !s.guest
	step(!s.leaderLost && s.written < writesMax, func(n *state) { n.written++ })
	step(!s.leaderLost && s.flushed < s.written, func(n *state) { n.flushed++ })
	step(!s.leaderLost && !s.stopped && s.held < s.written, func(n *state) { n.held++ })
	step(!s.leaderLost, func(n *state) { n.leaderLost = true })
	step(s.leaderLost && member, func(n *state) { n.saved, n.sealed = n.held, true })
	step(member && (!s.leaderLost || !r.waitsForBucket || s.held <= max(s.flushed, s.saved)), leave)
	step(!s.stopped, func(n *state) { n.stopped = true }) // it is killed
	step(s.stopped, func(n *state) { n.stopped, n.guest, n.left, n.leftAlone = false, false, false, false })
	step(s.stopped && s.pass && !s.leaderLost, func(n *state) { n.stopped, n.guest = false, true })
	return all
}

// broken names the promise that s breaks, if any.
func (r rules) broken(s state) string {
	kept := max(s.flushed, s.saved)
	idle := s.left && !(r.asksForGuests && s.pass) && !(r.recordsEnd && s.recordedEnd > kept)
	switch {
	case s.held <= kept:
	case s.leftAlone:
		return "a clean exit with the only copy"
	case s.leaderLost && (idle || s.sealed):
		return "a recovery passes over the only copy"
	}
	return ""
}

func (r rules) search() string {
	queue := []state{{}, {pass: true}}
	for seen := map[state]bool{}; len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !seen[s] {
			if why := r.broken(s); why != "" {
				return why
			}
			seen[s], queue = true, append(queue, r.next(s)...)
		}
	}
	return ""
}

func TestNoStopHidesTheOnlyCopyAndEachRuleIsNeeded(t *testing.T) {
	for r, want := range map[rules]string{
		{true, true, true}:  "",
		{false, true, true}: "a clean exit with the only copy",
		{true, false, true}: "a recovery passes over the only copy",
		{true, true, false}: "a recovery passes over the only copy",
	} {
		if got := r.search(); got != want {
			t.Errorf("%+v: got %q, want %q", r, got, want)
		}
	}
}
