package activity

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func stateWith(sizes map[string]int) *store.State {
	state := store.Empty()
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		next := state.Revision() + 1
		put := entry.KeyValue{Key: []byte(name), Value: entry.ValueOf(make([]byte, sizes[name])), CreateRevision: next, ModRevision: next, Version: 1}
		state, _ = state.Apply(entry.Next(state.Position(), 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{put}}))
	}
	return state
}

// largestByHand sums every prefix by itself.
func largestByHand(sizes map[string]int, r UsageRequest) (total Share, bytes []int64) {
	sums := map[string]int64{}
	for name, size := range sizes {
		rest, under := strings.CutPrefix(name, string(r.Prefix))
		if !under {
			continue
		}
		total.Keys, total.Bytes = total.Keys+1, total.Bytes+int64(len(name)+size)
		for i := range rest {
			if rest[i] == '/' && strings.Count(rest[:i+1], "/") <= cmp.Or(r.Depth, 99) {
				sums[rest[:i+1]] += int64(len(name) + size)
			}
		}
	}
	for prefix, sum := range sums {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(sums)), func(p string) bool { return p != prefix && strings.HasPrefix(p, prefix) && sums[p] == sum }) {
			bytes = append(bytes, sum)
		}
	}
	slices.SortFunc(bytes, func(a, b int64) int { return cmp.Compare(b, a) })
	return total, bytes[:min(len(bytes), r.Rows)]
}

func TestUsageIsExact(t *testing.T) {
	for seed := range uint64(200) {
		random, sizes := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
		word := func(length int) (w string) {
			for range length {
				w += []string{"a", "b", "/", "/", "\xff"}[random.IntN(5)]
			}
			return w
		}
		for range random.IntN(150) {
			sizes[word(1+random.IntN(7))] = random.IntN(1000)
		}
		r := UsageRequest{Prefix: []byte(word(random.IntN(3))), Rows: 1 + random.IntN(12), Depth: random.IntN(3), By: "bytes"}
		got, err := MeasureUsage(t.Context(), stateWith(sizes), r)
		total, want := largestByHand(sizes, r)
		var bytes []int64
		for _, s := range got.Prefixes {
			bytes = append(bytes, s.Bytes)
		}
		if total.Prefix = Text(string(r.Prefix)); err != nil || got.Total != total || fmt.Sprint(bytes) != fmt.Sprint(want) {
			t.Fatalf("seed %d: %+v gave %+v, not %+v and %v: %v", seed, r, got, total, want, err)
		}
	}
}
