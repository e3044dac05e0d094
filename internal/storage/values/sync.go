package values

import (
	"errors"
	"io/fs"
	"os"
)

// Sync returns once the values that have been put would outlast a power cut, as far as the disk takes them.
func (c *Cache) Sync() {
	c.drain()
	c.syncFiles()
}

// syncFiles is cheap, since the writers have handed nearly all to the disk already.
func (c *Cache) syncFiles() {
	var anyNew *segment
	for _, s := range c.allSegments() {
		if written := s.written.Load(); written > s.synced.Load() {
			if err := errors.Join(syncPath(s.path+recordsSuffix), syncPath(s.path+listSuffix)); err != nil {
				c.writeFailed(s, err)
			}
			if s.synced.Swap(written) == 0 {
				anyNew = s
			}
		}
	}
	if anyNew != nil {
		if err := syncPath(c.options.Dir); err != nil {
			c.writeFailed(anyNew, err)
		}
	}
}

// syncPath leaves a file that is gone to check.
func syncPath(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
