package store

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestKeyTreeFindsWhatAMapDoesInEveryVersion(t *testing.T) {
	// Few pieces make keys that are prefixes of each other, or differ in one bit, early or late.
	pieces := rapid.SampledFrom([]string{"\x00", "\x01", "\x7f", "\x80", "\xff", "/registry/"})
	keys := rapid.Custom(func(t *rapid.T) (key string) {
		for _, piece := range rapid.SliceOfN(pieces, 0, 5).Draw(t, "pieces") {
			key += piece
		}
		return key
	})
	rapid.Check(t, func(t *rapid.T) {
		pool := rapid.SliceOfN(keys, 1000, 1000).Draw(t, "pool")
		live := map[string]*entry.KeyValue{}
		for _, key := range pool[:rapid.IntRange(0, len(pool)).Draw(t, "loaded")] {
			live[key] = &entry.KeyValue{Key: []byte(key)}
		}
		current := newKeyTree(slices.SortedFunc(maps.Values(live), byKey))
		trees, wanted := []keyTree{current}, []map[string]*entry.KeyValue{maps.Clone(live)}
		for range 20 {
			var edits []keyEdit
			from, n := rapid.IntRange(0, len(pool)-1).Draw(t, "from"), rapid.SampledFrom([]int{1, 1, 1, 2, 30, 900}).Draw(t, "n")
			removeEvery := rapid.SampledFrom([]int{1, 2, len(pool), len(pool)}).Draw(t, "removeEvery")
			for i, key := range pool[from:min(from+n, len(pool))] {
				e := keyEdit{&entry.KeyValue{Key: []byte(key)}, (i+1)%removeEvery == 0}
				if edits, live[key] = append(edits, e), e.item; e.remove {
					delete(live, key)
				}
			}
			before := wanted[len(wanted)-1]
			current = current.with(edits, func(old, kv *entry.KeyValue) {
				if len(edits) == 1 && (old != before[pool[from]] || kv != live[pool[from]]) {
					t.Fatalf("%q is said to have gone from %v to %v", pool[from], old, kv)
				}
			})
			trees, wanted = append(trees, current), append(wanted, maps.Clone(live))
		}
		for i, tree := range trees {
			if tree.len() != len(wanted[i]) {
				t.Fatalf("tree %d has %d keys, want %d", i, tree.len(), len(wanted[i]))
			}
			for rank, key := range slices.Sorted(maps.Keys(wanted[i])) {
				if got := tree.rank(seekKey([]byte(key))); got != rank {
					t.Fatalf("tree %d has %d keys before %q, want %d", i, got, key, rank)
				}
			}
			for _, key := range pool {
				if got := tree.find([]byte(key)); got != wanted[i][key] {
					t.Fatalf("tree %d finds %v for %q, want %v", i, got, key, wanted[i][key])
				}
			}
		}
	})
}
