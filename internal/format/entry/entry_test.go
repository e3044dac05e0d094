package entry

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

func filled(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }

// sample has large values at ordinals 2 and 4.
func sample(after Position) *Entry {
	return Next(after, 3, Stamp{Wall: 1e12, Clock: 7}, Body{
		Changes: []KeyValue{
			{Key: []byte("a"), Value: ValueOf([]byte("value")), CreateRevision: 2, Version: 4, Lease: -9},
			{Key: []byte("gone")},
			{Key: []byte("b"), Value: ValueOf(filled('b', SmallValueBytesMax+1)), CreateRevision: 2, Version: 1},
			{Key: []byte("c"), Value: ValueOf(filled('c', SmallValueBytesMax)), CreateRevision: 2, Version: 1},
			{Key: []byte("d"), Value: ValueOf(filled('d', SmallValueBytesMax+1)), CreateRevision: 2, Version: 1},
		},
		Effects: []byte{1, 2},
	})
}

func TestAnEntryDecodesToItself(t *testing.T) {
	e := sample(Origin)
	got, err := Decode(bytes.Clone(e.Bytes()))
	if err != nil || !reflect.DeepEqual(got, e) {
		t.Fatalf("got %+v, %v; want %+v", got, err, e)
	}
	if kv := got.Changes[0]; kv.Lease != -9 || kv.ModRevision != 2 || string(kv.Value.Bytes()) != "value" || !got.Changes[1].Deleted() {
		t.Errorf("changes came back as %+v", got.Changes)
	}
}

func TestOnlyChangesAndJumpsMoveTheRevision(t *testing.T) {
	for want, body := range map[int64]Body{
		1:    {Effects: []byte{1}},
		2:    {Changes: []KeyValue{{Key: []byte("a")}, {Key: []byte("b")}}},
		1000: {JumpTo: 1000},
	} {
		if e := Next(Origin, 1, Stamp{}, body); e.Revision != want || e.Index != 1 || e.JumpTo != body.JumpTo {
			t.Errorf("%+v led to %v, want revision %d", body, e.Position, want)
		}
	}
}

func TestAPositionStandsForTheWholeLog(t *testing.T) {
	a, b := Next(Origin, 1, Stamp{Wall: 1}, Body{}), Next(Origin, 1, Stamp{Wall: 2}, Body{})
	if sample(a.Position).Position == sample(b.Position).Position {
		t.Error("equal entries after different ones have one position")
	}
	if e := sample(a.Position); !e.Follows(a.Position) || e.Follows(b.Position) {
		t.Error("an entry must follow its own parent and no other")
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	encoded := sample(Origin).Bytes()
	for bit := range 8 * len(encoded) {
		b := bytes.Clone(encoded)
		b[bit/8] ^= 1 << (bit % 8)
		if _, err := Decode(b); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("bit %d: got %v", bit, err)
		}
	}
}

func TestRangesFollowEtcd(t *testing.T) {
	for _, c := range []struct {
		key, end, probe string
		want            bool
	}{
		{"a", "", "a", true}, {"a", "", "a\x00", false},
		{"a", "c", "bz", true}, {"a", "c", "c", false}, {"c", "a", "b", false},
		{"b", "\x00", "\xff", true}, {"b", "\x00", "a", false},
	} {
		if got := RangeOf([]byte(c.key), []byte(c.end)).Contains([]byte(c.probe)); got != c.want {
			t.Errorf("[%q, %q) contains %q: %v", c.key, c.end, c.probe, got)
		}
	}
}

// The checksum would stop a fuzzer at the door, so this goes behind it.
func FuzzParse(f *testing.F) {
	f.Add(sample(Origin).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		e := new(Entry)
		err := e.parseSummary(summaryOf(b))
		if err == nil {
			err = e.attachValues(b)
		}
		if err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}
