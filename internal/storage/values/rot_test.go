package values

import (
	"os"
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

func TestOneRottenValueCostsNoOther(t *testing.T) {
	known.SlowBug(t, "ends-2", "sound values are gone too")
	const count = 600
	o, rotten := Options{Dir: t.TempDir()}, 0
	c, _ := start(t, o)
	put(t, c, 0, count)
	c.drain()
	eachFile(t, o.Dir, recordsSuffix, func(path string, b []byte) error {
		rotten++
		b[len(b)/2] ^= 1
		return os.WriteFile(path, b, 0o600)
	})
	hits(t, c, 0, count)
	awaitDrops(t, c)
	if gone := count - rotten - hits(t, c, 0, count); gone > 0 {
		t.Errorf("%d sound values are gone too", gone)
	}
}
