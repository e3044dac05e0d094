package requestid

import (
	"testing"
)

func FuzzParseID(f *testing.F) {
	f.Add(FormatID(ID{Nonce: [16]byte{1, 2}, Since: 42}))
	f.Add(FormatID(ID{}))
	f.Add("00-1")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			if again, err := ParseID(FormatID(id)); err != nil || again != id || id.IsZero() {
				t.Fatalf("%q is %v, and then %v, %v", text, id, again, err)
			}
		}
	})
}
