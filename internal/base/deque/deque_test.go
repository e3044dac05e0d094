package deque

import (
	"math/rand/v2"
	"testing"
)

func TestADequeHoldsWhatASliceWouldAndNothingElse(t *testing.T) {
	var d Deque[int]
	var want []int
	r := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		switch n := r.IntN(len(want) + 1); r.IntN(4) {
		case 0:
			d.DropFront(n)
			want = want[n:]
		case 1:
			d.Truncate(n)
			want = want[:n]
		default:
			for range r.IntN(3 * pageItems) {
				want = append(want, 1+r.IntN(1<<30))
				d.Push(want[len(want)-1])
			}
		}
		held := 0
		for _, page := range d.pages {
			for _, item := range page {
				held += min(item, 1)
			}
		}
		if d.Len() != len(want) || held != len(want) {
			t.Fatalf("it has %d items and holds %d, want %d", d.Len(), held, len(want))
		}
		for i := range want {
			if *d.At(i) != want[i] {
				t.Fatalf("item %d is %d, want %d", i, *d.At(i), want[i])
			}
		}
	}
}
