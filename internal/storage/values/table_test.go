package values

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestATableHoldsWhatAMapWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var got table
	want := map[key]slot{}
	for step := range uint32(200_000) {
		// Many keys begin their search in one cell, and the last cells overflow into the first.
		k := key{0: byte(random.IntN(8)), 7: byte(-random.IntN(1 + int(step/500)%256))}
		if got.get(k) != want[k] || got.used != len(want) {
			t.Fatalf("at step %d, %v has %v and not %v", step, k, got.get(k), want[k])
		}
		switch choice := random.IntN(1000); {
		case choice == 0:
			unseen, share := maps.Clone(want), random.Float64()
			got.filter(func(k key, s slot) bool {
				if unseen[k] != s {
					t.Fatalf("at step %d, filter gave %v %v, and not %v", step, k, s, unseen[k])
				}
				if delete(unseen, k); random.Float64() > share {
					delete(want, k)
				}
				return want[k] == s
			})
			if len(unseen) > 0 {
				t.Fatalf("at step %d, filter passed over %v", step, unseen)
			}
		case choice < 300 && want[k] != slot{}:
			got.delete(k)
			delete(want, k)
		default:
			want[k] = slot{segment: step + 1}
			got.set(k, want[k])
		}
	}
}
