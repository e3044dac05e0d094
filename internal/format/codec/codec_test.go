package codec

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestAVarintIsReadAsTheStandardLibraryReadsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		b := make([]byte, random.IntN(13))
		for i, continuing := 0, random.IntN(12); i < len(b); i++ {
			if b[i] = byte(random.Uint32()); i < continuing {
				b[i] |= 0x80
			}
		}
		r := NewReader(b)
		want, n := binary.Uvarint(b)
		if got := r.Uvarint(); got != want || (r.Err() == nil) != (n > 0) || n > 0 && r.Len() != len(b)-n {
			t.Fatalf("%x is read as %d, with %d bytes left (%v)", b, got, r.Len(), r.Err())
		}
	}
}
