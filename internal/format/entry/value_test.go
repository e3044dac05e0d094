package entry

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

func TestASummaryHasAllButTheLargeValues(t *testing.T) {
	e := sample(Origin)
	if left := len(e.Bytes()) - len(e.Summary()); left != 2*(2+SmallValueBytesMax+1) {
		t.Errorf("the summary leaves out %d bytes", left)
	}
	got, err := new(Entry).DecodeSummary(bytes.Clone(e.Summary()))
	if err != nil || got.Position != e.Position || got.Stamp != e.Stamp || !got.Follows(Origin) || !bytes.Equal(got.Effects, e.Effects) || len(got.Changes) != len(e.Changes) {
		t.Fatalf("got %+v, %v; want %+v", got, err, e)
	}
	for i := range e.Changes {
		kv, large := &got.Changes[i], i == 2 || i == 4
		if !kv.Equal(&e.Changes[i]) || kv.NeedsLoading() != large {
			t.Errorf("change %d came back as %+v", i, kv)
		}
		if !large {
			continue
		}
		if _, found := got.Value(kv.ValueID()); found {
			t.Errorf("the summary claims to have %v", kv.ValueID())
		}
		if value, _ := e.Value(kv.ValueID()); !kv.ValueID().Matches(value) {
			t.Errorf("the entry does not have %v", kv.ValueID())
		}
	}
}

func TestEveryFlippedBitOfASummaryIsNoticed(t *testing.T) {
	summary := sample(Origin).Summary()
	for bit := range 8 * len(summary) {
		b := bytes.Clone(summary)
		b[bit/8] ^= 1 << (bit % 8)
		if _, err := new(Entry).DecodeSummary(b); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("bit %d: got %v", bit, err)
		}
	}
}

func TestValuesThatAreCutShortSwappedOrFollowedByMoreAreNoticed(t *testing.T) {
	e := sample(Origin)
	damaged := [][]byte{
		slices.Concat(e.Bytes(), []byte{0}),
		slices.Concat(e.Summary(), e.Changes[4].Value.Bytes(), e.Changes[2].Value.Bytes()),
	}
	for n := range e.Bytes() {
		damaged = append(damaged, e.Bytes()[:n])
	}
	for i, b := range damaged {
		if _, err := Decode(b); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("case %d, of %d bytes: got %v", i, len(b), err)
		}
	}
}

func TestAPositionStandsForTheLargeValuesToo(t *testing.T) {
	write := func(b byte) *Entry {
		return Next(Origin, 1, Stamp{}, Body{Changes: []KeyValue{{Key: []byte("k"), Value: ValueOf(filled(b, 1000)), Version: 1}}})
	}
	a, b := write('a'), write('b')
	if a.Position == b.Position || a.Changes[0].Unloaded().Equal(b.Changes[0].Unloaded()) {
		t.Error("entries that differ in a large value pass for the same")
	}
	if _, found := a.Value(b.Changes[0].ValueID()); found {
		t.Error("an entry has the value of another that took the same revision")
	}
}

func TestAVersionIsEncodedWithoutItsLargeValue(t *testing.T) {
	e := sample(Origin)
	for _, kv := range []*KeyValue{nil, &e.Changes[0], &e.Changes[3], &e.Changes[4]} {
		var key []byte
		if kv != nil {
			key = kv.Key
		}
		r := codec.NewReader(AppendVersion(nil, kv))
		got := ReadVersion(&r, key, new(KeyValue))
		if err := r.Finish(); err != nil || !got.Equal(kv) || got.NeedsLoading() != (kv == &e.Changes[4]) {
			t.Errorf("%+v came back as %+v, %v", kv, got, err)
		}
	}
}

func TestAValueThatIsNotLoadedCannotPassForAnEmptyOne(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it has bytes")
		}
	}()
	sample(Origin).Changes[2].Unloaded().Value.Bytes()
}

func TestARecordCountsOnlyThePreviousValuesThatAreStoredWithIt(t *testing.T) {
	sized := func(n int) *KeyValue { return (&KeyValue{Value: ValueOf(make([]byte, n)), Version: 1}).Unloaded() }
	r := Record{Previous: []*KeyValue{nil, sized(10), sized(storedPreviousBytesMax)}}
	if !r.StoresPrevious() || r.ReplacedBytes() != 10+storedPreviousBytesMax {
		t.Errorf("at the limit: %v, %d bytes", r.StoresPrevious(), r.ReplacedBytes())
	}
	r.Previous[0] = sized(SmallValueBytesMax + 1)
	if r.StoresPrevious() || r.ReplacedBytes() != 10 {
		t.Errorf("over the limit: %v, %d bytes", r.StoresPrevious(), r.ReplacedBytes())
	}
}
