package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	cacheSuffix = ".cached"
	// diskBlockBytes is the assumed overhead of one file on the disk.
	diskBlockBytes = 4096
	// diskHeadroomBytes is what the cache leaves free for the local log, which shares
	// its disk. It is more than the log can grow between two calls of TrimCache.
	diskHeadroomBytes = 128 << 20
	// By default the kernel writes all dirty pages at once, and the local log's syncs then
	// wait for seconds. So cached files are written back in pieces of writeBackBytes, each of
	// which takes about a millisecond, and nothing more is cached while unwrittenBytesMax are
	// waiting. See journal/255-what-slows-writes-in-a-storm.md.
	writeBackBytes    = 256 << 10
	unwrittenBytesMax = 64 << 20
)

// A diskCache stores ranges of objects, one per file. It is best effort: files are never
// synced, any failure counts as a miss, and readers verify the checksums of what they get. A
// nil diskCache holds nothing.
type diskCache struct {
	dir    string
	files  *lru[extent, string]  // to paths
	free   func() (int64, error) // or nil
	serial atomic.Uint64

	unwritten atomic.Int64 // bytes of the files that wait for writeBack
	writing   sync.Mutex   // is held for one file's writeBack at a time
}

// newDiskCache returns an empty cache. It removes the files of any earlier process, which may
// have come from another bucket.
func newDiskCache(dir string, bytesMax int64, free func() (int64, error)) *diskCache {
	if dir == "" {
		return nil
	}
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if strings.HasSuffix(f.Name(), cacheSuffix) {
			_ = os.Remove(filepath.Join(dir, f.Name()))
		}
	}
	if bytesMax <= 0 {
		return nil
	}
	return &diskCache{dir: dir, files: newLRU[extent, string](memory.New("disk", bytesMax)), free: free}
}

// read returns the bytes of want, which lies inside the extent cached. It returns nil on a
// miss.
func (c *diskCache) read(cached, want extent) []byte {
	if c == nil {
		return nil
	}
	path, ok := c.files.get(cached)
	if !ok {
		return nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	data := make([]byte, want.bytes)
	if _, err := f.ReadAt(data, want.offset-cached.offset); err != nil {
		return nil
	}
	return data
}

func (c *diskCache) write(e extent, data []byte) {
	if c == nil || e.bytes+diskBlockBytes > c.files.account.Max() || c.unwritten.Load() >= unwrittenBytesMax {
		return
	}
	if !c.makeRoom(e.bytes + diskBlockBytes) {
		return
	}
	path := filepath.Join(c.dir, fmt.Sprint(c.serial.Add(1), cacheSuffix))
	if os.MkdirAll(c.dir, 0o700) != nil || os.WriteFile(path, data, 0o600) != nil {
		_ = os.Remove(path)
		return
	}
	c.unwritten.Add(e.bytes + diskBlockBytes)
	go func() {
		c.writeBack(path, e.bytes)
		c.unwritten.Add(-e.bytes - diskBlockBytes)
	}()
	for _, old := range c.files.add(e, path, e.bytes+diskBlockBytes) {
		_ = os.Remove(old)
	}
}

func (c *diskCache) writeBack(path string, bytes int64) {
	c.writing.Lock()
	defer c.writing.Unlock()
	f, err := os.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	// Each call waits for the piece before, so there is one call more than there are pieces.
	for at := int64(0); at < bytes+writeBackBytes; at += writeBackBytes {
		yield.WriteBack(f, at, writeBackBytes)
	}
}

// TrimCache deletes cached files while the disk is short of space. Call it several
// times a second, so that the cache shrinks as the local log grows.
func (a *Archive) TrimCache() {
	if a.cache != nil {
		a.cache.makeRoom(0)
	}
}

// makeRoom deletes the least recently used files until the disk has room for bytes plus
// diskHeadroomBytes, and reports whether it succeeded.
func (c *diskCache) makeRoom(bytes int64) bool {
	if c.free == nil {
		return true
	}
	free, err := c.free()
	if err != nil {
		return true // the limit on the cache's own size still holds
	}
	for free < bytes+diskHeadroomBytes {
		path, size, ok := c.files.dropOldest()
		if !ok {
			return false
		}
		_ = os.Remove(path)
		free += size
	}
	return true
}
