package putback

import "testing"

// This is a model of protocol/tail.go. A leader uploads chunks of one entry in any order, and confirms those that it names.
// It dies, and the head may be put back. A winner with any part of its log lists the chunks, of which more may yet land,
// and opens its epoch. It must have all that was confirmed and no gap, and may not halt unless the head was put back.

type tailRules struct{ passesOver, halts, skipsGaps bool }

type tailState struct {
	uploaded, listed, log [entriesMax]bool
	confirmed, tip        int
	won, looked           bool
	opened, halted        bool
}

func (r tailRules) next(s tailState) (next []tailState) {
	step := func(possible bool, change func(*tailState)) {
		if n := s; possible && !s.opened && !s.halted {
			change(&n)
			next = append(next, n)
		}
	}
	for i := range entriesMax {
		step(!s.uploaded[i], func(n *tailState) { n.uploaded[i] = true })
		step(!s.won && s.tip == i && s.uploaded[i], func(n *tailState) { n.tip, n.confirmed = i+1, i+1 })
	}
	for held := range entriesMax + 1 {
		for tip := range min(held, s.tip) + 1 {
			step(!s.won, func(n *tailState) {
				n.won, n.tip = true, tip
				for i := range held {
					n.log[i] = true
				}
			})
		}
	}
	step(s.won && !s.looked, func(n *tailState) { n.looked, n.listed = true, s.uploaded })
	step(s.looked, func(n *tailState) {
		for i := range entriesMax {
			if s.listed[i] && !r.passesOver && (i == 0 || n.log[i-1] || r.skipsGaps) {
				n.log[i] = true
			}
		}
		n.halted = r.halts && n.log != s.log
		n.opened = !n.halted
	})
	return next
}

func (r tailRules) fails() bool {
	return reaches([]tailState{{}}, r.next, func(s tailState) bool {
		for i := range entriesMax {
			if s.opened && !s.log[i] && (i < s.confirmed || i+1 < entriesMax && s.log[i+1]) {
				return true
			}
		}
		return s.halted && s.tip == s.confirmed
	})
}

func TestAWinnerKeepsWhatItsPredecessorHadFlushedThoughTheHeadIsPutBack(t *testing.T) {
	if (tailRules{}).fails() {
		t.Error("it loses an entry, or halts for nothing")
	}
}

func TestEachMistakeInInheritingChunksIsCaught(t *testing.T) {
	for _, r := range []tailRules{{passesOver: true}, {halts: true}, {skipsGaps: true}} {
		if !r.fails() {
			t.Errorf("not caught: %+v", r)
		}
	}
}
