package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	cacheSuffix = ".cached"
	// diskBlockBytes is what a file is taken to cost beyond its contents.
	diskBlockBytes = 4096
	// diskHeadroomBytes is what the cache leaves free for the local log, which shares
	// its disk. It is more than the log can grow between two calls of TrimCache.
	diskHeadroomBytes = 128 << 20
)

// A diskCache keeps ranges of objects, a file for each. It promises nothing:
// files are never synced, any failure or hang is a miss, and readers check what they
// get. A nil diskCache holds nothing.
type diskCache struct {
	dir    string
	files  *lru[extent, cachedFile]
	free   func() (int64, error) // or nil
	serial atomic.Uint64
	disk   wait.Disk
}

type cachedFile struct {
	path string
	last entry.Index // of its object
}

// newDiskCache removes what an earlier process left, which may be another bucket's.
func newDiskCache(dir string, bytesMax int64, free func() (int64, error), timeout time.Duration) *diskCache {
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
	return &diskCache{dir: dir, files: newLRU[extent, cachedFile](bytesMax), free: free, disk: wait.Disk{Timeout: timeout}}
}

// read returns want, which lies within the extent that was cached, or nil.
func (c *diskCache) read(cached, want extent) []byte {
	if c == nil {
		return nil
	}
	file, ok := c.files.get(cached)
	if !ok {
		return nil
	}
	var data []byte
	if !c.disk.Try(func() { data = readRange(file.path, want.offset-cached.offset, want.bytes) }) {
		return nil
	}
	return data
}

func readRange(path string, offset, bytes int64) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	data := make([]byte, bytes)
	if _, err := f.ReadAt(data, offset); err != nil {
		return nil
	}
	return data
}

// write may use data after it has returned, so that must never change.
func (c *diskCache) write(e extent, data []byte) {
	if c == nil || e.bytes+diskBlockBytes > c.files.bytesMax {
		return
	}
	c.disk.Try(func() { c.store(e, data) })
}

func (c *diskCache) store(e extent, data []byte) {
	if !c.makeRoom(e.bytes + diskBlockBytes) {
		return
	}
	path := filepath.Join(c.dir, fmt.Sprint(c.serial.Add(1), cacheSuffix))
	if os.MkdirAll(c.dir, 0o700) != nil || os.WriteFile(path, data, 0o600) != nil {
		_ = os.Remove(path)
		return
	}
	name, _ := objname.Parse(e.name)
	for _, old := range c.files.add(e, cachedFile{path, name.Last}, e.bytes+diskBlockBytes) {
		_ = os.Remove(old.path)
	}
}

// DropCachedBelow deletes the cached parts of the chunks and indexes that lie wholly below m's history.
func (a *Archive) DropCachedBelow(m head.Manifest) {
	if a.cache == nil {
		return
	}
	a.cache.disk.Try(func() {
		for _, f := range a.cache.files.removeFunc(func(f cachedFile) bool { return f.last <= m.Floor.Index && !m.Prelude.Spans(f.last) }) {
			_ = os.Remove(f.path)
		}
	})
}

// TrimCache deletes cached files while the disk is short of space. Call it several
// times a second, so that the cache shrinks as the local log grows.
func (a *Archive) TrimCache() {
	if a.cache != nil {
		a.cache.makeRoom(0)
	}
}

// makeRoom deletes the files that were used longest ago until so many bytes fit
// beside the headroom, and reports whether they do.
func (c *diskCache) makeRoom(bytes int64) bool {
	if c.free == nil {
		return true
	}
	free, err := c.free()
	if err != nil {
		return true // the limit on the cache's own size still holds
	}
	for free < bytes+diskHeadroomBytes {
		file, size, ok := c.files.dropOldest()
		if !ok {
			return false
		}
		_ = os.Remove(file.path)
		free += size
	}
	return true
}
