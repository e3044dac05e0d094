package values

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
)

func TestEncryptedValuesOutliveASweepAndTheProcessAndDoNotShow(t *testing.T) {
	t.Parallel()
	o := Options{Dir: t.TempDir(), Key: crypttest.Ring(t, "a").NewKey()}
	c, stop := start(t, o)
	put(t, c, 0, 500)
	stop()
	c, stop = start(t, o)
	wantHits(t, c, 0, 500, 500)
	collect(c, 0, 500, 5)
	stop()
	id, value := sample(5)
	open := new(Cache).keyOf(id)
	eachFile(t, o.Dir, "", func(path string, content []byte) error {
		if bytes.Contains(content, value[:16]) || bytes.Contains(content, open[:]) {
			return errors.New(path + " gives a value away")
		}
		return nil
	})
	c, _ = start(t, o)
	for n := 0; n < 500; n += 5 {
		wantHits(t, c, n, n+1, 1)
	}
}
