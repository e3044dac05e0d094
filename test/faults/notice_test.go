package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// The store makes a bidder wait only for what is left of the head's second. See journal/970-trying-the-stores.md.
func TestOneWriteASecondToANameNeedNotCostAFailoverASecond(t *testing.T) {
	if !*full {
		t.Skip("its limit needs processors to spare, and test/sim has the same story in simulated time: give -full")
	}
	tr := begin(t, setup{})
	var took []time.Duration
	for range 3 {
		tr.setBucket(func(s *emulator.Settings) {
			*s = emulator.Settings{Latency: emulator.Exactly(50 * time.Millisecond), Quirks: oneWriteASecond}
		})
		tr.carryOn()
		leader, before := tr.leader(), tr.head()
		tr.awaitHead("a put of the head", func(h head.Head) bool { return h.Counter > before.Counter })
		time.Sleep(700 * time.Millisecond)
		began := time.Now()
		leader.Kill()
		tr.awaitSuccessor(leader)
		took = append(took, time.Since(began))
		tr.mend()
		tr.awaitAllVote()
	}
	slices.Sort(took)
	if tr.end(); took[1] >= time.Second {
		t.Errorf("the middle failover took %v, of %v", took[1], took)
	}
}
