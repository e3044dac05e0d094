package values

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneRottenValueCostsNoOther(t *testing.T) {
	for name, damage := range map[string]func(string, []byte) error{
		"a bad bit": func(path string, b []byte) error {
			b[len(b)/2] ^= 1
			return os.WriteFile(path, b, 0o600)
		},
		"a lost byte": func(path string, b []byte) error { return os.Truncate(path, int64(len(b)-1)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const count = 600
				o := Options{Dir: t.TempDir()}
				c, _ := start(t, o)
				put(t, c, 0, count)
				time.Sleep(drainInterval * 3 / 2)
				eachFile(t, o.Dir, recordsSuffix, damage)
				hits(t, c, 0, count)
				time.Sleep(2 * checkInterval)
				m := c.Mark()
				for n := range count {
					id, _ := sample(n)
					m.Keep(id)
				}
				m.Sweep(t.Context())
				wantHits(t, c, 0, count, count-1)
				if time.Sleep(2 * checkInterval); c.Due() {
					t.Error("the same damage has made another marking due")
				}
			})
		})
	}
}
