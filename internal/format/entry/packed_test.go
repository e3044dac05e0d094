package entry

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func putting(v Value) *Entry {
	return Next(Origin, 1, Stamp{}, Body{Changes: []KeyValue{{Key: []byte("gone")}, {Key: []byte("k"), Value: v, Version: 1}}})
}

func TestPackingChangesNothingOfAnEntryButItsLength(t *testing.T) {
	for _, c := range []struct {
		value  []byte
		packed bool
	}{
		{nil, false}, {filled('a', SmallValueBytesMax), false}, {noise(5000), false},
		{filled('a', SmallValueBytesMax+1), true}, {append(noise(20_000), filled('a', 20_000)...), true},
	} {
		plain := putting(ValueOf(c.value))
		e, err := Decode(putting(FromPack(Pack(c.value))).Bytes())
		if err != nil || !CheckPack(Pack(c.value)) {
			t.Fatalf("a value of %d bytes is refused: %v", len(c.value), err)
		}
		v := e.Changes[1].Value
		if v.Packed() != c.packed || (len(e.Bytes()) < len(plain.Bytes())) != c.packed {
			t.Errorf("%d bytes are stored as %d", len(c.value), len(v.Stored()))
		}
		if e.Position != plain.Position || e.Weight() != len(plain.Bytes()) || !bytes.Equal(e.AppendPlain(nil), plain.Bytes()) {
			t.Errorf("the entry of %d bytes depends on its packing", len(c.value))
		}
		if !bytes.Equal(v.Bytes(), c.value) || string(v.AppendTo([]byte("x"))) != "x"+string(c.value) || e.Changes[1].Unpacked(nil).Value.Packed() {
			t.Errorf("%d bytes came back changed", len(c.value))
		}
	}
}

func TestEveryFlippedBitOfAPackedValueIsNoticed(t *testing.T) {
	pack := Pack(append(noise(100), filled('a', 1000)...))
	e := putting(FromPack(pack))
	for bit := 8 * len(e.Summary()); bit < 8*len(e.Bytes()); bit++ {
		b := bytes.Clone(e.Bytes())
		b[bit/8] ^= 1 << (bit % 8)
		if _, err := Decode(b); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("bit %d of the entry: got %v", bit, err)
		}
	}
	for bit := range 8 * len(pack) {
		b := bytes.Clone(pack)
		b[bit/8] ^= 1 << (bit % 8)
		if CheckPack(b) {
			t.Fatalf("bit %d of the pack", bit)
		}
	}
	other := putting(FromPack(Pack(filled('b', 1100))))
	if e.Changes[1].ValueID().Matches(other.Changes[1].Value.Stored()) {
		t.Error("a packed value passes for another of its length")
	}
}
