package squeeze

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTheGaugeFollowsWhatValuesHaveInCommon(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words := func(n int) (b []byte) {
		for range n {
			b = fmt.Appendf(b, `"field":"%x",`, random.Uint64())
		}
		return b
	}
	var g Gauge
	// packedOf offers a few thousand values, and counts those of the last thousand that are to be packed.
	packedOf := func(common []byte, own int) (packed int) {
		for i := range 40 * sampleEvery {
			value := append(words(own), common...)
			if g.Count() && g.PacksWellAlone(value) && i >= 40*sampleEvery-1000 {
				packed++
			}
		}
		return packed
	}
	common := words(50)
	if n := packedOf(nil, 100); n != 1000 {
		t.Errorf("%d values with nothing in common are packed", n)
	}
	if n := packedOf(common, 50); n != 0 {
		t.Errorf("%d values that are half alike are packed", n)
	}
	if n := packedOf(nil, 100); n != 1000 {
		t.Errorf("once they are unlike again, %d are packed", n)
	}
}
