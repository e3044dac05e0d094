package putback

import "testing"

// This is a model of a winner's look for chunks, in protocol/traces.go. Two bids for one epoch may land at any time, and an
// operator puts the head back once, with the records. A third bidder takes over from whoever has the head.
// Nobody may serve past a chunk that was there when the head was put back, unless the second winner never got to look.

type winnerRules struct{ looksBeforeBidLands, tellsNobody, countsOwnChunk bool }

type winnerState struct {
	holder                                int8 // 0 in the old head, or a bidder's number plus 1
	landed, looked, opened, flushed, halt [2]bool
	putBack, hidden                       bool // hidden says that a chunk had been flushed by then
	told                                  bool // by a record
	fault                                 bool
}

func (r winnerRules) next(s winnerState) (next []winnerState) {
	step := func(possible bool, change func(*winnerState)) {
		if n := s; possible {
			change(&n)
			next = append(next, n)
		}
	}
	step(s.holder != 0 && !s.putBack, func(n *winnerState) { n.holder, n.putBack, n.hidden = 0, true, s.flushed[s.holder-1] })
	for i := range int8(2) {
		holds := s.holder == i+1
		step(s.holder == 0 && !s.landed[i], func(n *winnerState) { n.holder, n.landed[i] = i+1, true })
		// A copy of the look may be answered at any later time.
		step(s.landed[i] != r.looksBeforeBidLands, func(n *winnerState) {
			n.looked[i] = true
			if (s.flushed[0] || s.flushed[1]) && (!s.opened[i] || r.countsOwnChunk) {
				n.halt[i], n.told, n.fault = true, !r.tellsNobody, !s.putBack
			}
		})
		step(holds && s.looked[i] && !s.halt[i], func(n *winnerState) { n.opened[i], n.fault = true, s.hidden })
		step(holds && s.opened[i], func(n *winnerState) { n.flushed[i] = true })
		step(holds && s.looked[i] && !s.told, func(n *winnerState) { n.fault = s.hidden }) // the third serves
	}
	return next
}

func TestNobodyServesPastAFirstWinnersChunkAndEachRuleIsNeeded(t *testing.T) {
	for _, r := range []winnerRules{{}, {looksBeforeBidLands: true}, {tellsNobody: true}, {countsOwnChunk: true}} {
		if fails := reaches([]winnerState{{}}, r.next, func(s winnerState) bool { return s.fault }); fails != (r != winnerRules{}) {
			t.Errorf("%+v fails: %v", r, fails)
		}
	}
}
