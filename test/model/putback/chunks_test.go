package putback

import "testing"

// This is a model of the look for a successor's chunks, in protocol/traces.go. A leader is away, with a put of the head
// that may land at any time. A successor goes on from the head before that or from that one, and flushes. An operator puts
// either head back, with the records. The leader must not go by a head once the successor has flushed, and may not halt without one.

type chunkRules struct{ looksOnlyBefore, forgetsPutInDoubt, readsHeadFirst bool }

const (
	knownHead = iota + 1
	putHead
	successorsHead
)

type chunkState struct {
	head, base      int8 // base is the one that the successor took over from, or 0
	flushed         bool
	putBack, landed bool
	looked, traced  bool
	lookedLate      bool // after the flush
	read            int8 // the head, as the leader last read it
	goesOn, halts   bool
}

func (r chunkRules) next(s chunkState) (next []chunkState) {
	step := func(possible bool, change func(*chunkState)) {
		if n := s; possible && !s.goesOn && !s.halts {
			change(&n)
			next = append(next, n)
		}
	}
	step(s.base == 0, func(n *chunkState) { n.base, n.head = s.head, successorsHead })
	step(s.head == successorsHead, func(n *chunkState) { n.flushed = true })
	step(s.head == successorsHead && !s.putBack, func(n *chunkState) { n.head, n.putBack = knownHead, true })
	step(s.head == successorsHead && !s.putBack && s.landed, func(n *chunkState) { n.head, n.putBack = putHead, true })
	step(s.head == knownHead, func(n *chunkState) { n.head, n.landed = putHead, true })

	step(!s.looked && s.landed != r.looksOnlyBefore && (s.read != 0) == r.readsHeadFirst, func(n *chunkState) {
		n.looked, n.lookedLate = true, s.flushed
		n.traced = s.flushed && (s.base == knownHead || !r.forgetsPutInDoubt)
	})
	step(s.read == 0 && s.looked != r.readsHeadFirst, func(n *chunkState) { n.read = s.head })
	step(s.looked && s.read != 0 && s.read != successorsHead && s.traced, func(n *chunkState) { n.halts = true })
	step(s.looked && s.read == putHead && !s.traced, func(n *chunkState) { n.goesOn = true })
	return next
}

func (r chunkRules) fails() bool {
	return reaches([]chunkState{{head: knownHead}}, r.next, func(s chunkState) bool {
		// A put that landed on the head that was put back came after the flush.
		missed := s.lookedLate || s.flushed && s.base == knownHead
		return s.goesOn && missed || s.halts && !s.putBack
	})
}

func TestASuccessorsChunkStopsALeaderOnlyIfTheHeadWasPutBack(t *testing.T) {
	if (chunkRules{}).fails() {
		t.Error("it goes on past a chunk, or halts for nothing")
	}
}

func TestEachMistakeInLookingForChunksIsCaught(t *testing.T) {
	for _, r := range []chunkRules{{looksOnlyBefore: true}, {forgetsPutInDoubt: true}, {readsHeadFirst: true}} {
		if !r.fails() {
			t.Errorf("not caught: %+v", r)
		}
	}
}
