package values

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestValuesWhoseWriteHasFailedAreReportedAndWrittenAgain(t *testing.T) {
	// The null device takes every write, and fails every sync.
	for name, fail := range map[string]func(*Cache, *segment) error{
		"at a sync": func(c *Cache, s *segment) error {
			defer c.Sync()
			return errors.Join(os.Remove(s.path+listSuffix), os.Symlink(os.DevNull, s.path+listSuffix))
		},
		"as it is handed to the disk": func(c *Cache, s *segment) error {
			null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
			c.writing.Lock()
			defer c.writing.Unlock()
			defer c.sealWriters()
			c.writers[long].list, err = null, errors.Join(err, c.writers[long].list.Close(), os.Truncate(s.path+listSuffix, 0))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const count = 1000
				o := Options{Dir: t.TempDir()}
				c, stop := start(t, o)
				put(t, c, 0, count)
				c.drain()
				if err := fail(c, c.allSegments()[0]); err != nil {
					t.Fatal(err)
				}
				if !c.Stats().DiskRefuses || !c.Due() {
					t.Errorf("nothing shows the failure: %+v", c.Stats())
				}
				time.Sleep(2 * checkInterval)
				collect(c, 0, count, 1)
				stop()
				c, _ = start(t, o)
				wantHits(t, c, 0, count, count)
			})
		})
	}
}
