package parcel

import (
	"bytes"
	"errors"
	"math/rand/v2"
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

func TestALongRunIsOneBlockWhereverItsPiecesEnd(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, lengths := range [][]int{{}, {0}, {pieceBytes - 4, 0}, {pieceBytes - 3}, {pieceBytes, 0}, {pieceBytes, 200}, {9, 2 << 20, 9, pieceBytes}, slices.Repeat([]int{7000}, 400)} {
		var frames [][]byte
		for _, n := range lengths {
			frame := make([]byte, n)
			random.Read(frame[:n/2])
			frames = append(frames, frame)
		}
		block, follows := bytes.CutPrefix(Pack([]byte("before"), frames), []byte("before"))
		if p, err := Unpack(block, 8<<20); !follows || err != nil || !slices.EqualFunc(p.Frames, frames, bytes.Equal) {
			t.Errorf("frames of %v bytes do not come back: %v", lengths, err)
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
