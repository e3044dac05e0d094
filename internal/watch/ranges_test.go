package watch

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestTheIndexFindsWhatASearchOfEveryRangeWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	key := func() []byte {
		key := bytes.Repeat([]byte{1}, random.IntN(2)*(hashedPrefixBytesMax-2))
		for range random.IntN(4) {
			key = append(key, []byte{0, 1, 2, 0xfe, 0xff}[random.IntN(5)])
		}
		return key
	}
	index, all := newRangeIndex(), map[*interval]bool{}
	for range 3000 {
		r := entry.KeyRange{Start: key(), End: key()}
		switch kind := random.IntN(4); {
		case kind == 0:
			r = entry.RangeOf(r.Start, nil)
		case kind == 1 && len(r.Start) > 0:
			r.End = slices.Clone(r.Start)
			r.End[len(r.End)-1]++
		}
		if bytes.Compare(r.Start, r.End) >= 0 {
			r.End = nil
		}
		in := index.add(r)
		if compareRanges(in.KeyRange, r) != 0 || index.add(r) != in {
			t.Fatalf("%q has the interval of %q, or two", r, in.KeyRange)
		}
		if all[in] = true; len(all) > 60 {
			gone := slices.SortedFunc(maps.Keys(all), func(a, b *interval) int { return compareRanges(a.KeyRange, b.KeyRange) })[random.IntN(len(all))]
			index.remove(gone)
			delete(all, gone)
		}

		record := entry.Record{Entry: new(entry.Entry)}
		want, one, together := map[*interval][]int{}, map[*interval][]int{}, map[*interval][]int{}
		for i := range 8 {
			k := key()
			record.Changes = append(record.Changes, entry.KeyValue{Key: k})
			for in := range all {
				if in.Contains(k) {
					want[in] = append(want[in], i)
				}
			}
			for _, in := range index.containing(k, nil) {
				one[in] = append(one[in], i)
			}
		}
		for _, o := range (&group{ranges: index}).overlaps(record) {
			together[o.interval] = append(together[o.interval], slices.Sorted(slices.Values(o.changes))...)
		}
		if !maps.EqualFunc(one, want, slices.Equal) || !maps.EqualFunc(together, want, slices.Equal) {
			t.Fatalf("found %v one by one and %v together, want %v", one, together, want)
		}
	}
}
