package putback

import "testing"

// This is a model of the look for an index beyond a gap, in archive/successor.go. Leaders flush and succeed each other,
// and the retention deletes any index but the newest. An operator may put a head back, and may recover, with a loss or without.
// A node that has been away traces from the head that it knew, and then reads the head. It may halt only if that was
// put back and has not been recovered since. And it must, if it was put back to the head that it knew and a later index is left.

const gapStepsMax = 7

type gapRules struct {
	looksOnlyAtTip, takesRecoverysIndex, ignoresStamps, takesAbandonedEpochs bool
	forgetsRecovery, readsHeadFirst                                          bool
}

// A position's jumps stand for its revision, which each recovery takes far past all before it.
type position struct{ epoch, index, jumps int8 }

type gapHead struct {
	epoch, recovered, wall int8
	tip                    position
}

// A gapIndex lists one chunk, of one entry.
type gapIndex struct {
	writer, wall int8
	after, last  position
}

type gapState struct {
	head, known      gapHead
	indexes          [gapStepsMax + 1]gapIndex // the oldest first
	count            int8
	steps, wall      int8
	epochMax, jumps  int8
	away, putBack    bool
	lost             position // the tip that the head was put back from
	unnoticed        bool     // a recovery has taken a head that was put back for sound, since this node left
	recoveredBlindly bool     // at any time
}

func (s *gapState) index(writer int8, last position) {
	s.wall++
	s.indexes[s.count] = gapIndex{writer, s.wall, s.head.tip, last}
	s.count++
}

func (s *gapState) flush() {
	tip := position{s.head.epoch, s.head.tip.index + 1, s.head.tip.jumps}
	s.index(s.head.epoch, tip)
	s.head.tip, s.head.wall = tip, s.wall
}

// recoverAt puts a head of a new epoch, whose history is a jump after the entry at index.
func (s *gapState) recoverAt(epoch, index int8) {
	s.wall++
	s.jumps++
	s.head = gapHead{epoch, epoch, s.wall, position{epoch, index + 1, s.jumps}}
	s.epochMax, s.putBack, s.lost = max(s.epochMax, epoch), false, position{}
}

func (r gapRules) next(s gapState) (next []gapState) {
	step := func(possible bool, change func(*gapState)) {
		if n := s; possible && s.steps < gapStepsMax {
			n.steps++
			change(&n)
			next = append(next, n)
		}
	}
	h, led := s.head, !s.putBack && s.head.epoch != s.head.recovered
	step(led, (*gapState).flush)
	step(!s.putBack, func(n *gapState) { n.head.epoch, n.epochMax = h.epoch+1, max(s.epochMax, h.epoch+1) })
	for i := range s.count - 1 {
		step(true, func(n *gapState) {
			copy(n.indexes[i:], s.indexes[i+1:])
			n.count, n.indexes[gapStepsMax] = s.count-1, gapIndex{}
		})
	}
	if !s.away {
		n := s
		n.away, n.known = true, h
		next = append(next, n)
	}
	step(s.away && !s.putBack && h != s.known, func(n *gapState) { n.head, n.putBack, n.lost = s.known, true, h.tip })
	if s.away && !s.putBack && s.known != h { // it comes back, and may leave again
		n := s
		n.away, n.known, n.unnoticed = false, gapHead{}, false
		next = append(next, n)
	}

	// A recovery that is interrupted has indexed an entry of a backlog, which no head names.
	step(led, func(n *gapState) { n.index(h.epoch+1, position{h.epoch, h.tip.index + 1, h.tip.jumps}) })
	// One from the remains outranks every epoch of which there is a trace, and its machine's clock may be far behind.
	for _, index := range []int8{0, h.tip.index} {
		step(true, func(n *gapState) { n.recoverAt(s.epochMax+1, index) })
		step(!s.recoveredBlindly, func(n *gapState) { n.wall = 0; n.recoverAt(s.epochMax+1, index) })
	}
	// One from a head that passes for sound outranks only that head.
	step(s.putBack && s.wall >= s.newestWall(), func(n *gapState) {
		n.recoverAt(h.epoch+1, h.tip.index)
		n.unnoticed, n.recoveredBlindly = true, true
	})
	return next
}

func (s *gapState) newestWall() (wall int8) {
	for _, x := range s.indexes {
		wall = max(wall, x.wall)
	}
	return wall
}

// traceFlush returns all that TraceFlush may, since the order of a listing is not modelled.
func (r gapRules) traceFlush(s *gapState, h gapHead) []position {
	var after, beyond []position
	for _, x := range s.indexes[:s.count] {
		switch {
		case x.writer != x.last.epoch && !r.takesRecoverysIndex:
		case x.after == h.tip:
			after = append(after, x.last)
		case r.looksOnlyAtTip, x.last.index <= h.tip.index+1, x.last.jumps > h.tip.jumps:
		case x.writer < max(h.tip.epoch, h.recovered) && !r.takesAbandonedEpochs:
		case x.wall >= h.wall || r.ignoresStamps:
			beyond = append(beyond, x.last)
		}
	}
	if after != nil {
		return after
	}
	return beyond
}

// halts is Mark.Check, for the mark of noteFlushed.
func (r gapRules) halts(found position, h gapHead) bool {
	if h.recovered > found.epoch && !r.forgetsRecovery {
		return false
	}
	return h.epoch < found.epoch || h.tip.index < found.index || h.tip.index == found.index && h.tip != found
}

func (r gapRules) haltsForNothing(s gapState) bool {
	if !s.away || s.putBack || s.unnoticed {
		return false
	}
	read := s.head
	if r.readsHeadFirst {
		read = s.known
	}
	for _, found := range r.traceFlush(&s, s.known) {
		if r.halts(found, read) {
			return true
		}
	}
	return false
}

// goesOn leaves out a head that was put back to before a recovery, which no index shows.
func (r gapRules) goesOn(s gapState) bool {
	if !s.putBack || s.lost.jumps != s.head.tip.jumps {
		return false
	}
	evidence := false
	for _, x := range s.indexes[:s.count] {
		evidence = evidence || x.last == s.lost && x.writer == x.last.epoch && x.last != s.head.tip
	}
	all := r.traceFlush(&s, s.known)
	for _, found := range all {
		if evidence && !r.halts(found, s.head) {
			return true
		}
	}
	return evidence && all == nil
}

// search begins with a few entries, so that a recovery has some to give up.
func (r gapRules) search(wrong func(gapState) bool) (found bool, states int) {
	first := gapState{head: gapHead{epoch: 1, tip: position{epoch: 1, index: 2}}, epochMax: 1}
	first.flush()
	found = reaches([]gapState{first}, func(s gapState) []gapState { states++; return r.next(s) }, wrong)
	return found, states
}

func TestAnIndexBeyondAGapStopsANodeOnlyIfTheHeadWasPutBack(t *testing.T) {
	var r gapRules
	found, states := r.search(func(s gapState) bool {
		if r.haltsForNothing(s) {
			t.Errorf("it halts for nothing: %+v", s)
		} else if r.goesOn(s) {
			t.Errorf("it goes on past an index: %+v", s)
		}
		return t.Failed()
	})
	if !found {
		t.Log(states, "states")
	}
}

func TestEachMistakeInLookingBeyondAGapIsCaught(t *testing.T) {
	for _, r := range []gapRules{{looksOnlyAtTip: true}, {takesAbandonedEpochs: true}} {
		if found, _ := r.search(r.goesOn); !found {
			t.Errorf("not caught: %+v", r)
		}
	}
	for _, r := range []gapRules{{takesRecoverysIndex: true}, {ignoresStamps: true}, {forgetsRecovery: true}, {readsHeadFirst: true}} {
		if found, _ := r.search(r.haltsForNothing); !found {
			t.Errorf("not caught: %+v", r)
		}
	}
}
