package parcel

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

func TestABlockThatHoldsTooMuchIsRefused(t *testing.T) {
	for _, frames := range [][][]byte{{make([]byte, 2000)}, make([][]byte, 100)} {
		if _, err := Unpack(Pack(nil, frames), 1000); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%d frames: got %v", len(frames), err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(nil, [][]byte{[]byte("one"), nil, make([]byte, 1000)}))
	f.Fuzz(func(t *testing.T, block []byte) {
		p, err := Unpack(block, 1<<20)
		if err != nil {
			return
		}
		if again, err := Unpack(New(p.Frames).Packed(), 1<<20); err != nil || !slices.EqualFunc(again.Frames, p.Frames, bytes.Equal) {
			t.Fatalf("%q does not survive a second trip: %v", p.Frames, err)
		}
	})
}
