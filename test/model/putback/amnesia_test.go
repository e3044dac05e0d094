// Package putback checks every state of small models of what is put back: a leader with its memory, and a head with the records.
package putback

import (
	"strings"
	"testing"
)

// reaches reports whether any order of steps leads from one of the first states to one that is wrong.
func reaches[S comparable](first []S, next func(S) []S, wrong func(S) bool) bool {
	seen := map[S]bool{}
	for open := first; len(open) > 0; open = open[1:] {
		if s := open[0]; wrong(s) {
			return true
		} else if !seen[s] {
			seen[s], open = true, append(open, next(s)...)
		}
	}
	return false
}

// This is a model of protocol/amnesia.go. A leader of three voters has confirmed entries, each "c", with the help of
// one follower or both, and has been put back to before them. It makes others, each "x", and may be restarted.
// Whatever then happens must keep the confirmed ones, if each follower has one or the leader has heard of them in time.

const entriesMax = 3

type amnesiaRules struct{ replacesEntries, clampsAcks, keepsEntries, stillSeals, ignoresChunk bool }

type amnesiaState struct {
	confirmed           string
	own                 string
	followers           [2]string
	uploaded            bool // a chunk that no head names has the confirmed entries
	warned              bool // the rules could have known in time
	disowned, restarted bool
	lost                bool
}

func (r amnesiaRules) next(s amnesiaState) (next []amnesiaState) {
	step := func(possible bool, change func(*amnesiaState)) {
		if n := s; possible {
			change(&n)
			next = append(next, n)
		}
	}
	leads := !s.disowned && !s.restarted
	step(leads && len(s.own) < entriesMax, func(n *amnesiaState) { n.own += "x" })
	step(!s.restarted && s.disowned, func(n *amnesiaState) { n.restarted = true })
	step(leads && s.uploaded, func(n *amnesiaState) { // it hears nobody, and looks before it goes by the bucket
		n.warned = s.warned || !strings.Contains(s.followers[0]+s.followers[1], "x")
		if n.disowned = !r.ignoresChunk; !n.disowned {
			n.lost = s.own != ""
		} else if !r.keepsEntries {
			n.own = ""
		}
	})
	for i, theirs := range s.followers {
		step(leads && s.own != "" && (strings.HasPrefix(s.own, theirs) || r.replacesEntries), func(n *amnesiaState) { n.followers[i] = s.own })
		step(leads, func(n *amnesiaState) { // it hears that follower
			forgotten := !strings.HasPrefix(s.own, theirs)
			n.warned = s.warned || forgotten && !strings.Contains(s.followers[1-i], "x")
			if n.disowned = forgotten && !r.clampsAcks; !n.disowned {
				n.lost = s.own != "" && theirs != "" // it commits its first entry
			} else if !r.keepsEntries {
				n.own = ""
			}
		})
		// An epoch is closed by two seals, and the longest log of those that answer is kept.
		step(s.disowned && r.stillSeals && !s.restarted, func(n *amnesiaState) { n.takeOver(s.own, theirs) })
	}
	step(true, func(n *amnesiaState) { n.takeOver(s.followers[:]...) })
	step(s.restarted, func(n *amnesiaState) { n.takeOver(s.own, s.followers[0], s.followers[1]) })
	return next
}

func (s *amnesiaState) takeOver(logs ...string) {
	var best string
	for _, log := range logs {
		if len(log) > len(best) {
			best = log
		}
	}
	s.lost = !strings.HasPrefix(best, s.confirmed)
}

func (r amnesiaRules) loses(mustBeWarned bool) bool {
	var first []amnesiaState
	for _, followers := range [][2]string{{"c", ""}, {"cc", ""}, {"c", "c"}, {"cc", "c"}, {"cc", "cc"}} {
		for _, uploaded := range []bool{false, true} {
			first = append(first, amnesiaState{confirmed: followers[0], followers: followers, uploaded: uploaded, warned: followers[1] != ""})
		}
	}
	return reaches(first, r.next, func(s amnesiaState) bool { return s.lost && (s.warned || !mustBeWarned) })
}

func TestALeaderThatLearnsWhatItHasForgottenLosesNothing(t *testing.T) {
	if (amnesiaRules{}).loses(true) {
		t.Error("a confirmed entry is lost")
	}
	if !(amnesiaRules{}).loses(false) {
		t.Error("nothing is lost even if a follower that lacks the entries hears the leader first, so the model leaves that out")
	}
}

func TestEachMistakeOfALeaderThatWasPutBackIsCaught(t *testing.T) {
	for _, r := range []amnesiaRules{{replacesEntries: true}, {clampsAcks: true}, {keepsEntries: true}, {stillSeals: true}, {ignoresChunk: true}} {
		if !r.loses(true) {
			t.Errorf("not caught: %+v", r)
		}
	}
}
