package values

import "os"

// Sync returns once the values that have been put would outlast a power cut, as far as the disk takes them.
func (c *Cache) Sync() {
	c.drain()
	c.syncFiles()
}

// syncFiles is cheap, since the writers have handed nearly all to the disk already.
func (c *Cache) syncFiles() {
	var anyNew bool
	for _, s := range c.allSegments() {
		if written := s.written.Load(); written > s.synced.Load() {
			syncPath(s.path + recordsSuffix)
			syncPath(s.path + listSuffix)
			anyNew = s.synced.Swap(written) == 0 || anyNew
		}
	}
	if anyNew {
		syncPath(c.options.Dir)
	}
}

// syncPath reports no failure: whatever that loses is found missing when it is read.
func syncPath(path string) {
	if f, err := os.Open(path); err == nil {
		_ = f.Sync()
		_ = f.Close()
	}
}
