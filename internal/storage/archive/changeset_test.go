package archive

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAChangeSetGivesKeysInOrderAndEachKeysChangesOldestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var s ChangeSet
	for range 300 {
		// Keys are prefixes of each other, and have the zeros that a short one is padded with.
		keys := [][]byte{{0}}
		for range random.IntN(1 << random.IntN(10)) {
			key := keys[random.IntN(len(keys))]
			key = slices.Clone(key[:len(key)-random.IntN(len(key))*random.IntN(2)])
			for range random.IntN(12) {
				key = append(key, "\x00\x00\x01\xff"[random.IntN(4)])
			}
			keys = append(keys, key)
		}
		s.Reset()
		want := map[string][]Change{}
		for revision := range random.Int64N(1 << random.IntN(12)) {
			kv := entry.KeyValue{Key: keys[random.IntN(len(keys))], ModRevision: revision, Version: random.Int64N(3)}
			s.Add([]entry.Record{{Entry: &entry.Entry{Body: entry.Body{Changes: []entry.KeyValue{kv}}}}})
			want[string(kv.Key)] = append(want[string(kv.Key)], ChangeOf(&kv))
		}
		left := slices.Sorted(maps.Keys(want))
		for key, changes := range s.ByKey() {
			if len(left) == 0 || string(key) != left[0] || !slices.Equal(changes, want[left[0]]) {
				t.Fatalf("got %q with %v, and these were left: %q", key, changes, left)
			}
			left = left[1:]
		}
		if len(left) > 0 {
			t.Fatalf("%q are missing", left)
		}
	}
}
