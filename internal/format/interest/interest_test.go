package interest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAFilterLeavesOutNoKeyOfItsRanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte {
		b := bytes.Repeat([]byte{'k'}, []int{0, 0, 0, prefixBytesMax - 2}[random.IntN(4)])
		for range random.IntN(5) {
			b = append(b, []byte{0, 1, 2, 254, 255}[random.IntN(5)])
		}
		return b
	}
	for range 3000 {
		r := entry.RangeOf(key(), key())
		f := NewFilter([]Prefix{Covering(r)})
		for range 50 {
			if k := key(); r.Contains(k) && !f.Has(k) {
				t.Fatalf("the filter of %q lacks %q", r, k)
			}
		}
	}
}

func machine(i int) []byte { return fmt.Appendf(nil, "/fleet/rack-%04d/machine-%07d/", i/40, i) }

// fleetFilter has every second machine.
func fleetFilter(machines int) *Filter {
	var prefixes []Prefix
	for i := 0; i < machines; i += 2 {
		end := machine(i)
		end[len(end)-1]++
		prefixes = append(prefixes, Covering(entry.KeyRange{Start: machine(i), End: end}), Covering(entry.RangeOf(fmt.Append(nil, "/lock/", i), nil)))
	}
	return NewFilter(prefixes)
}

func TestAFilterIsSmallAndNamesFewOtherKeys(t *testing.T) {
	const machines = 60_000
	r := codec.NewReader(fleetFilter(machines).Append(nil))
	if r.Len() > 2*machines+100 {
		t.Errorf("it takes %d bytes", r.Len())
	}
	f, wrong := ReadFilter(&r), 0
	if err := r.Finish(); err != nil || f.ID() != fleetFilter(machines).ID() {
		t.Fatalf("it does not come back: %v", err)
	}
	for i := range machines {
		if has := f.Has(append(machine(i), "task07"...)); !has && i%2 == 0 {
			t.Fatalf("it lacks machine %d", i)
		} else if has && i%2 == 1 {
			wrong++
		}
	}
	if wrong > machines/2/25 {
		t.Errorf("it names %d of %d other machines", wrong, machines/2)
	}
}

func TestAFilterThatIsCutShortOrEmptyIsRefused(t *testing.T) {
	whole := fleetFilter(20).Append(nil)
	bad := [][]byte{make([]byte, 33)}
	for n := range whole {
		bad = append(bad, whole[:n])
	}
	for _, b := range bad {
		r := codec.NewReader(b)
		if ReadFilter(&r); r.Finish() == nil {
			t.Errorf("%x is taken", b)
		}
	}
}

func BenchmarkHas(b *testing.B) {
	f, key := fleetFilter(60_000), append(machine(1), "task07"...)
	for b.Loop() {
		f.Has(key)
	}
}
