package fair

import (
	"math/rand/v2"
	"testing"
)

func TestANewcomerGoesAheadOfACallerThatHasJustBeenServed(t *testing.T) {
	var q Queue[string]
	for range 10 {
		q.Push(Caller{Group: 1}, 1000, "heavy")
	}
	for range 5 {
		q.Pop(Unlimited, false)
		for range 100 {
			q.Push(Caller{Group: 2}, 1, "modest")
			if got, _ := q.Pop(Unlimited, false); got != "modest" {
				t.Fatal("it waited behind a second large request")
			}
		}
	}
}

func TestNewcomersKeepNobodyWaitingForEverAndLeaveNothingBehind(t *testing.T) {
	var q Queue[bool]
	q.Push(Caller{}, 100, true)
	q.Push(Caller{}, 100, true)
	served := 0
	for i := range uint64(10_000) {
		q.Push(Caller{Group: i + 1}, 1, false)
		q.Push(Caller{Group: i + 20_000}, 1, false)
		for range 2 {
			if old, _ := q.Pop(Unlimited, false); old {
				served++
			}
		}
	}
	if served != 2 || len(q.root.parts) > 50 {
		t.Errorf("the first caller had %d turns, and %d callers are remembered", served, len(q.root.parts))
	}
}

func TestEveryRequestLeavesOnceWhateverIsDone(t *testing.T) {
	type hold struct {
		share *Share[int]
		cost  int64
	}
	for seed := range uint64(200) {
		var (
			q       Queue[int]
			held    []hold
			dice    = rand.New(rand.NewPCG(seed, 0))
			waiting = map[int]bool{}
		)
		leave := func(item int) bool {
			if !waiting[item] {
				t.Fatalf("seed %d: %d has left twice", seed, item)
			}
			delete(waiting, item)
			return true
		}
		for item := range 2000 {
			c, cost := Caller{dice.Uint64N(4), dice.Uint64N(6)}, 1+dice.Int64N(9)
			switch n := dice.IntN(100); {
			case n < 35:
				q.Push(c, cost, item)
				waiting[item] = true
			case n < 65:
				if item, share := q.Pop(Limit{Held: dice.Int64N(40), Cost: 8 + dice.Int64N(2)}, n%2 == 0); share != nil && leave(item) {
					share.Hold(cost, cost)
					held = append(held, hold{share, cost})
				}
			case n < 70:
				if share := q.Skip(c, Limit{Held: 30}); share != nil {
					share.Hold(cost, cost)
					held = append(held, hold{share, cost})
				}
			case n < 95 && len(held) > 0:
				q.Release(held[0].share, held[0].cost, held[0].cost)
				held = held[1:]
			case n == 95:
				q.Remove(func(item *int) bool { return dice.IntN(2) == 0 && leave(*item) })
			case n == 96:
				q.Trim(10, func(item *int) bool { return leave(*item) })
			case n == 97:
				q.Reconsider()
			}
			if q.Len() != len(waiting) {
				t.Fatalf("seed %d: it counts %d of %d", seed, q.Len(), len(waiting))
			}
		}
		q.ReleaseAll()
		for range 2 { // the last request sweeps out the callers before it
			for item, share := q.Pop(Unlimited, false); share != nil; item, share = q.Pop(Unlimited, false) {
				leave(item)
			}
			if len(waiting) > 0 {
				t.Fatalf("seed %d: %d requests never get a turn", seed, len(waiting))
			}
			q.Push(Caller{Group: 9}, 1, -1)
			waiting[-1] = true
		}
		if len(q.root.parts) > 2 {
			t.Fatalf("seed %d: %d groups are remembered", seed, len(q.root.parts))
		}
	}
}

func BenchmarkAPushAndAPop(b *testing.B) {
	var q Queue[int]
	for i := uint64(0); b.Loop(); i++ {
		if q.Push(Caller{Group: i % 1000}, 1, 0); i%8 == 7 {
			for q.Len() > 0 {
				q.Pop(Unlimited, false)
			}
		}
	}
}
