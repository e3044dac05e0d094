package head

import (
	"reflect"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func at(index entry.Index) entry.Position { return entry.Position{Index: index, Revision: 1} }

// threeChunks end at entries 10, 20 and 30.
func threeChunks() Manifest {
	return Manifest{Tip: entry.Origin}.Extend([]Chunk{{After: at(0), Last: at(10)}, {After: at(10), Last: at(20)}, {After: at(20), Last: at(30)}})
}

func TestAmendmentsDropOnlyWhatTheyCoverAndCanBeRepeated(t *testing.T) {
	index := Index{After: at(0), Last: at(10)}
	floor := func(i entry.Index) Amendment {
		return Amendment{Index: index, Floor: at(i), Snapshots: []Snapshot{{At: at(i)}}}
	}
	for _, c := range []struct {
		amendment Amendment
		index     Index
		chunks    int
	}{
		{Amendment{}, Index{}, 3},
		{Amendment{Index: index}, index, 2},
		{floor(9), index, 2},
		{floor(10), Index{}, 2},
		{floor(19), Index{}, 2},
		{floor(20), Index{}, 1},
	} {
		before := threeChunks()
		after := before.Amend(c.amendment)
		if after.Index != c.index || len(after.Chunks) != c.chunks || after.Tip != before.Tip {
			t.Errorf("%+v gave %+v", c.amendment, after)
		}
		if !reflect.DeepEqual(before, threeChunks()) || !reflect.DeepEqual(after.Amend(c.amendment), after) {
			t.Errorf("%+v changed the old manifest, or cannot be repeated", c.amendment)
		}
	}
}

func TestAmendmentThatWouldBreakHistoryPanics(t *testing.T) {
	for name, a := range map[string]Amendment{
		"index ends inside a chunk": {Index: Index{Last: at(15)}},
		"floor without a snapshot":  {Floor: at(10)},
		"snapshot past the tip":     {Snapshots: []Snapshot{{At: at(31)}}},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { _ = recover() }()
			threeChunks().Amend(a)
			t.Error("it was accepted")
		})
	}
}
