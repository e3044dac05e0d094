package store

import (
	"maps"
	"testing"

	"pgregory.net/rapid"
)

func TestALeaseIndexIsAMapWhateverTheIDs(t *testing.T) {
	// The hashes of these differ only in their last bits.
	const inverse = -1018231460777725123
	if idHash(inverse) != 1 {
		t.Fatal("the hash has changed, and this test must follow it")
	}
	id := rapid.OneOf(rapid.Int64Range(-3, 20), rapid.Map(rapid.Int64Range(1, 10), func(n int64) int64 { return n * inverse }))
	rapid.Check(t, func(t *rapid.T) {
		var index leaseIndex
		ttls, was := map[int64]int64{}, map[leaseIndex]map[int64]int64{}
		put := func(batch map[int64]int64) {
			var records []leaseRecord
			for id, ttl := range batch {
				records, ttls[id] = append(records, leaseRecord{Lease: Lease{ID: id, TTL: ttl}}), ttl
			}
			index = index.with(records)
			was[index] = maps.Clone(ttls)
		}
		for _, batch := range rapid.SliceOf(rapid.MapOf(id, rapid.Int64Range(0, 2))).Draw(t, "batches") {
			put(batch)
		}
		for id := range ttls {
			put(map[int64]int64{id: 0})
		}
		if index != (leaseIndex{}) {
			t.Error("nodes outlive their records")
		}
		for old, want := range was {
			for id := range ttls {
				if got := old.get(id); got.ID != id || got.TTL != want[id] {
					t.Fatalf("lease %d is %+v, and should have the TTL %d", id, got, want[id])
				}
			}
		}
	})
}
