package layers

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	gb         = 1 << 30
	valueBytes = 1000
)

var defaults = Rules{Bytes: FreeBytes, Chunks: 1024, OutlineEntries: 1_000_000}

func TestALargeSnapshotWaitsForMoreChunks(t *testing.T) {
	for _, c := range []struct {
		store Store
		since Since
		cost  int64
		want  bool
	}{
		{Store{Weight: 1 << 20}, Since{1023, FreeBytes - 1, 1000}, 1 << 20, false},
		{Store{Weight: 1 << 20}, Since{1, FreeBytes, 1000}, 1 << 20, true},
		{Store{Weight: 1 << 20}, Since{1024, 1000, 1024}, 1 << 20, true},
		{Store{Weight: 4 * gb}, Since{1100, 15 * gb, 2_000_000}, 4 * gb, false},
		{Store{Weight: 4 * gb}, Since{1100, 16 * gb, 2_000_000}, 4 * gb, true},
		{Store{Weight: 40 * gb}, Since{2500, 39 * gb, ReplayEntriesMax}, 40 * gb, false},
		{Store{Weight: 40 * gb}, Since{5000, 80 * gb, ReplayEntriesMax}, 40 * gb, true},

		// Outlines keep a restore short, so only the cost counts.
		{Store{Weight: 40 * gb, Outlined: true}, Since{30_000, 159 * gb, 4 * ReplayEntriesMax}, 40 * gb, false},
		{Store{Weight: 40 * gb, Outlined: true}, Since{30_000, 160 * gb, 4 * ReplayEntriesMax}, 40 * gb, true},
		{Store{Weight: 40 * gb, Outlined: true}, Since{5000, 40 * gb, 1000}, 10 * gb, true},
		{Store{Weight: 40 * gb, Outlined: true}, Since{5000, 39 * gb, 1000}, 1 * gb, false},
		// A quiet cluster still lets go of its history, and one that grows still takes snapshots.
		{Store{Weight: 40 * gb, Outlined: true}, Since{6200, 10 << 20, 6200}, 40 * gb, true},
		{Store{Weight: 4 * gb, Outlined: true}, Since{1100, 16 * gb, 2_000_000}, 20 * gb, true},
	} {
		if got := defaults.SnapshotDue(c.store, c.since, func() int64 { return c.cost }); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestAnOutlineWaitsForHalfAsManyEntriesAsItHasKeys(t *testing.T) {
	for _, c := range []struct {
		store Store
		since Since
		want  bool
	}{
		{Store{40 * gb, 6_000_000, true}, Since{Entries: 2_999_999}, false},
		{Store{40 * gb, 6_000_000, true}, Since{Entries: 3_000_000}, true},
		{Store{40 * gb, 6_000_000, false}, Since{Entries: 3_000_000}, false},
		{Store{4 * gb, 600_000, true}, Since{Entries: 999_999}, false},
		{Store{4 * gb, 600_000, true}, Since{Entries: 2000, Chunks: 1536}, true},
	} {
		if got := defaults.OutlineDue(c.store, c.since); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

// chainOf returns a snapshot whose chain was written with so many values each, and a state in which so many of them are live.
// The last of live have been written since.
func chainOf(t *testing.T, written, live []int) (base head.Snapshot, _ *store.State) {
	seed := store.Seed{Revision: 100}
	for i, n := range live {
		revision := int64(10 * (i + 1))
		for j := range n {
			seed.Keys = append(seed.Keys, &entry.KeyValue{Key: fmt.Appendf(nil, "%d/%03d", i, j), Value: entry.ValueOf(make([]byte, valueBytes)), CreateRevision: 2, ModRevision: revision, Version: 1})
		}
		if i < len(written) {
			next := head.Snapshot{Serial: uint64(i), At: entry.Position{Index: entry.Index(revision), Revision: revision}, Weight: int64(written[i] * valueBytes)}
			if i > 0 {
				next.Layers = base.Layers
				next.Layers[i-1] = base.AsLayer()
			}
			base = next
		}
	}
	state, err := seed.State()
	if err != nil {
		t.Fatal(err)
	}
	return base, state
}

func TestALayerIsKeptWhileItIsLargeAndHalfLive(t *testing.T) {
	for name, c := range map[string]struct {
		written, live []int
		kept          int
	}{
		"half is live":                 {[]int{10}, []int{5, 5}, 1},
		"less is":                      {[]int{10}, []int{4, 6}, 0},
		"all after a dead one go":      {[]int{10, 10, 10}, []int{10, 4, 10, 1}, 1},
		"a small one goes":             {[]int{10, 1}, []int{10, 1, 1}, 1},
		"one too many":                 {[]int{90, 30, 10, 3}, []int{90, 30, 10, 3, 3}, 3},
		"those of a size go together":  {[]int{90, 30, 5, 3}, []int{90, 30, 5, 3, 3}, 2},
		"but the first is left as is":  {[]int{3, 3, 3, 3}, []int{3, 3, 3, 3, 3}, 1},
		"nothing has changed since it": {[]int{10, 10}, []int{10, 10, 0}, 2},
	} {
		base, state := chainOf(t, c.written, c.live)
		var want head.Inheritance
		for i, s := range base.Chain()[:c.kept] {
			want.Layers[i], want.Inherited = s.AsLayer(), want.Inherited+int64(c.live[i]*valueBytes)
		}
		if got := Inherit(base, state, 2*valueBytes); got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestThinningKeepsTheEndsAndLeavesNoNeighboursThatShare(t *testing.T) {
	for _, wholeEvery := range []int{1, 3, 7, 1000} {
		var kept []head.Snapshot
		for i := range 200 {
			s := head.Snapshot{Serial: uint64(i + 1), Wall: int64(i * i)}
			if base, found := OtherLine(kept); found && i%wholeEvery != 0 {
				s.Layers[0] = base.Chain()[0].AsLayer()
			}
			before := append(slices.Clone(kept), s)
			if kept = slices.Clone(before); len(kept) > SnapshotsMax {
				best := Thinnings(kept)[0]
				kept = slices.Delete(kept, best.Before+1, best.After)
			}
			if n := len(kept); n > SnapshotsMax || n < min(len(before), SnapshotsMax-1) || kept[0] != before[0] || !slices.Equal(kept[max(n-2, 0):], before[max(len(before)-2, 0):]) {
				t.Fatalf("of %v it keeps %v", before, kept)
			}
			for j := 1; j < len(kept); j++ {
				if kept[j].Shares(kept[j-1]) {
					t.Fatalf("after %d, snapshots %d and %d share a layer", i, kept[j-1].Serial, kept[j].Serial)
				}
			}
		}
	}
}
