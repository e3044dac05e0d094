package entry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

func textOf(size int) (b []byte) {
	for i := 0; len(b) < size; i++ {
		b = fmt.Appendf(b, `"field-%d":"%x",`, i%7, i*i)
	}
	return b[:size]
}

func noiseOf(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func formsOf(plain []byte) map[string][]byte {
	light, packed := NameOf(plain).TryPackingLightly(nil, plain)
	if !packed {
		light = plain
	}
	return map[string][]byte{"plain": plain, "zstd": AppendPacked(nil, plain), "s2": light}
}

func TestEachFormGivesTheValueBack(t *testing.T) {
	for _, size := range []int{SmallValueBytesMax + 1, PackedBytesMin - 1, PackedBytesMin, 7000, 64 << 10, 64<<10 + 1, 300_000, 5 << 20} {
		for kind, plain := range map[string][]byte{"text": textOf(size), "zeros": make([]byte, size), "noise": noiseOf(size)} {
			id := NameOf(plain)
			for form, stored := range formsOf(plain) {
				name := fmt.Sprintf("%d bytes of %s as %s", size, kind, form)
				if want := form != "plain" && kind != "noise" && size >= PackedBytesMin; len(stored) < size != want || id.Dense(stored) != (want && form == "zstd") {
					t.Errorf("%s take %d", name, len(stored))
				}
				if !id.Matches(stored) || id.MatchesPlain(stored) != (len(stored) == size) {
					t.Errorf("%s are not known by their name", name)
				}
				room := bytes.Repeat([]byte{'#'}, 1+size+64)
				got, err := id.AppendPlain(room[:1], stored)
				if err != nil || !bytes.Equal(got[1:], plain) || !same(got, room) || len(bytes.Trim(room[1+size:], "#")) > 0 {
					t.Errorf("%s are not unpacked into just their own room: %v", name, err)
				}
				kv := (&KeyValue{Value: ValueAt(0, plain)}).WithValue(append(room[:0], stored...))
				if kv, err = kv.Unpacked(room); err != nil || !bytes.Equal(kv.Value.Stored(), plain) {
					t.Errorf("%s are not unpacked in place: %v", name, err)
				}
			}
		}
	}
}

func TestDamageIsFoundWithoutUnpacking(t *testing.T) {
	plain := textOf(2000)
	id := NameOf(plain)
	for form, stored := range formsOf(plain) {
		for i := range stored {
			flipped := slices.Clone(stored)
			if flipped[i] ^= 4; id.Matches(flipped) || id.Matches(stored[:i]) {
				t.Fatalf("%s: damage at byte %d passes", form, i)
			}
		}
		if NameOf(textOf(2001)[1:]).Matches(stored) {
			t.Errorf("%s passes for another value", form)
		}
	}
}

// The check passes here, as it would if a node had gone wrong before it made that.
func FuzzABadFrameIsAnError(f *testing.F) {
	plain := textOf(2000)
	id := NameOf(plain)
	for _, other := range [][]byte{plain, textOf(1999), textOf(2001)[1:], make([]byte, 64<<20)} {
		for _, stored := range formsOf(other) {
			if len(stored) < len(other) {
				frame := stored[:len(stored)-checksumBytes]
				f.Add(frame)
				f.Add(frame[:len(frame)/2])
				f.Add(append([]byte{9}, frame[1:]...))
			}
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		got, err := id.AppendPlain(nil, appendCheck(slices.Clone(frame), 0, id.Sum))
		if err == nil && !bytes.Equal(got, plain) || err != nil && !errors.Is(err, codec.ErrCorrupt) || cap(got) > 2*len(plain) {
			t.Fatalf("%d bytes, and %v", len(got), err)
		}
	})
}

func entryWith(values ...Value) *Entry {
	var body Body
	for i, v := range values {
		body.Changes = append(body.Changes, KeyValue{Key: []byte{byte('a' + i)}, Value: v, CreateRevision: 2, Version: 1})
	}
	return Next(Origin, 1, Stamp{}, body)
}

func TestAnEntryIsTheSameHoweverItsValuesAreStored(t *testing.T) {
	text, noise := textOf(5000), noiseOf(3000)
	packedText := NameOf(text).Value(AppendPacked(nil, text))
	plain, packed := entryWith(ValueOf(noise), ValueOf([]byte("small")), ValueOf(text)), entryWith(ValueOf(noise), ValueOf([]byte("small")), packedText)
	if len(packed.Bytes()) > len(plain.Bytes())-2500 {
		t.Errorf("the entry takes %d bytes, and %d when plain", len(packed.Bytes()), len(plain.Bytes()))
	}
	decoded, err := Decode(packed.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	assembled, err := Assemble(plain.Summary(), [][]byte{noise, formsOf(text)["s2"]})
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range []*Entry{packed, decoded, assembled} {
		if e.Position != plain.Position || !e.Changes[2].Equal(&plain.Changes[2]) || !e.Changes[2].Value.Packed() || !bytes.Equal(e.Changes[2].Value.Bytes(), text) {
			t.Errorf("entry %v is not %v", e.Position, plain.Position)
		}
		if got, want := (Record{Entry: e}).Size(), (Record{Entry: plain}).Size(); got != want {
			t.Errorf("it counts for %d bytes, and %d when plain", got, want)
		}
	}
	for _, stored := range [][][]byte{{noise}, {text, noise}, {noise, text, text}, {noise, nil}} {
		if _, err := Assemble(plain.Summary(), stored); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("the wrong values give %v", err)
		}
	}
}

func TestAnEntryWithoutTheFlagHasPlainValues(t *testing.T) {
	text := textOf(5000)
	summary := slices.Clone(entryWith(ValueOf(text)).Summary())
	const flagsAt = prefixBytes + checksumBytes + 5
	summary[flagsAt] &^= storesValues
	binary.LittleEndian.PutUint64(summary, xxhash.Sum64(summary[checksumBytes:]))
	old := slices.Concat(summary, text)
	if e, err := Decode(old); err != nil || !bytes.Equal(e.Changes[0].Value.Stored(), text) {
		t.Fatalf("it is not read: %v", err)
	}
	if e, err := Assemble(summary, [][]byte{AppendPacked(nil, text)}); err != nil || !bytes.Equal(e.Bytes(), old) {
		t.Fatalf("it is not put together as it was: %v", err)
	}
}
