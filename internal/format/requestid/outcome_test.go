package requestid

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

func FuzzParseID(f *testing.F) {
	f.Add(FormatID(store.RequestID{Nonce: [16]byte{1, 2}, Since: 42}))
	f.Add(FormatID(store.RequestID{}))
	f.Add("00-1")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			if again, err := ParseID(FormatID(id)); err != nil || again != id || id.IsZero() {
				t.Fatalf("%q is %v, and then %v, %v", text, id, again, err)
			}
		}
	})
}
