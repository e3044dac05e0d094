package head

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func TestAnEnvelopeIsWhatJSONWouldMakeAndOpensInAnySpelling(t *testing.T) {
	v := map[string]string{"body": `<"body":}`}
	body := mustMarshal(v)
	for _, format := range []int{oldestFormat, identifiedFormat, Format} {
		written := wrapAs(format, v)
		if want := mustMarshal(envelope{format, xxhash.Sum64(body), json.RawMessage(body)}); !bytes.Equal(written, want) {
			t.Errorf("it is %s, and not %s", written, want)
		}
		for _, b := range [][]byte{written, append([]byte(" "), written...), append(bytes.Clone(written), "  "...)} {
			if e, err := open(b); err != nil || e.Format != format || !bytes.Equal(e.Body, body) {
				t.Errorf("%s opens as format %d with %s: %v", b, e.Format, e.Body, err)
			}
		}
	}
}
