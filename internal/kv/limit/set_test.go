package limit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Names of few letters nest and tie often, also around the end of a head, whose padding is the letter 0.
func TestAKeyIsCoveredByJustThePrefixesThatItBeginsWith(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		names := []string{[]string{"", "a", "shared/by/all/"}[random.IntN(3)]}
		another := func() string {
			name := names[random.IntN(len(names))]
			for range random.IntN(7) {
				name += []string{"\x00", "a", "\xff"}[random.IntN(3)]
			}
			return name
		}
		var limits []Limit
		for range random.IntN(12) {
			names = append(names, another())
			limits = append(limits, Limit{Subject: Subject{IsUser: random.IntN(8) == 0, Name: names[len(names)-1]}, Bounds: [Measures]Bound{Writes: {Amount: 1}}})
		}
		s := (*Table)(nil).With(limits, nil).Set()
		for i := 0; s != nil && i < 20; i++ {
			key := another()
			key = key[:len(key)-random.IntN(min(len(key), 3)+1)]
			var want []int
			for place, l := range slices.Backward(s.All()) {
				if !l.IsUser && strings.HasPrefix(key, l.Name) {
					want = append(want, place)
				}
			}
			if got := slices.Collect(s.Covering([]byte(key))); !slices.Equal(got, want) {
				t.Fatalf("%q is covered by %v, want %v, of %q", key, got, want, names)
			}
		}
	}
}
