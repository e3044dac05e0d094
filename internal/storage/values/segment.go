package values

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	recordsSuffix = ".records2"
	listSuffix    = ".list2"
	probeName     = "probe"
)

var errWouldWait = errors.New("the read would wait for the disk")

// A segment is a file of records, with a second file that lists them for the next process.
type segment struct {
	number    uint32
	path      string // without a suffix
	file      *os.File
	diskBytes atomic.Int64 // of both files
	written   atomic.Int64 // bytes of records
	sealed    atomic.Bool
	damaged   atomic.Bool // a read has failed, so its other records are in doubt too
}

// read fills b with the record at p.
func (c *Cache) read(p location, b []byte, mayWait bool) error {
	s := c.segment(p.segment)
	switch {
	case s == nil:
		return os.ErrNotExist
	case !mayWait:
		return readNoWait(s.file, b, int64(p.offset))
	}
	_, err := s.file.ReadAt(b, int64(p.offset))
	return err
}

func (c *Cache) segment(number uint32) *segment {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.segments[number]
}

func (c *Cache) allSegments() []*segment {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Values(c.segments))
}

// newPrefix returns the prefix of this process's file names. It is the time, so that names sort by
// age.
func newPrefix() string { return fmt.Sprintf("%016x-", time.Now().UnixNano()) }

func (c *Cache) nextNumber() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.numbered++
	return c.numbered
}

func (c *Cache) openSegment(number uint32, path string, flags int) (*segment, error) {
	file, err := os.OpenFile(path+recordsSuffix, flags|os.O_RDWR|noAccessTime, 0o600)
	if err != nil {
		return nil, err
	}
	stopReadAhead(file)
	c.mu.Lock()
	if c.segments == nil {
		c.mu.Unlock()
		return nil, errors.Join(os.ErrClosed, file.Close())
	}
	defer c.mu.Unlock()
	c.segments[number] = &segment{number: number, path: path, file: file}
	return c.segments[number], nil
}

func (c *Cache) createSegment() (s *segment, list *os.File, err error) {
	number := c.nextNumber()
	path := filepath.Join(c.options.Dir, fmt.Sprintf("%s%08x", c.prefix, number))
	if err := os.MkdirAll(c.options.Dir, 0o700); err != nil {
		return nil, nil, err
	}
	list, err = os.OpenFile(path+listSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, nil, err
	}
	s, err = c.openSegment(number, path, os.O_CREATE|os.O_EXCL)
	if err != nil {
		_ = list.Close()
		removeFiles(path)
		return nil, nil, err
	}
	return s, list, nil
}

func removeFiles(path string) {
	_ = os.Remove(path + listSuffix)
	_ = os.Remove(path + recordsSuffix)
}

// remove deletes a segment, unless it has been deleted already or Run has ended.
func (c *Cache) remove(s *segment) {
	c.mu.Lock()
	_, found := c.segments[s.number]
	delete(c.segments, s.number)
	c.mu.Unlock()
	if found {
		// The kernel frees a deleted file's blocks on its last close, which could fall to a reader
		// that must not wait. Truncating frees them here.
		_ = s.file.Truncate(0)
		removeFiles(s.path)
		_ = s.file.Close()
	}
}

// drop removes segments whose values may still be needed, and makes a marking due so that those are
// fetched again.
func (c *Cache) drop(segments []*segment, why string) {
	if len(segments) == 0 {
		return
	}
	dropped := map[uint32]bool{}
	for _, s := range segments {
		dropped[s.number] = true
		c.remove(s)
	}
	var lost int64
	c.index.filter(func(_ key, at slot) bool {
		if dropped[at.segment] {
			lost++
		}
		return !dropped[at.segment]
	})
	c.lost.Add(lost)
	c.due.Store(true)
	c.options.Logger.Warn("dropped cached values, which will be read from the bucket", "values", lost, "reason", why)
}

// load indexes the segments of earlier processes, newest first, and removes those that are unreadable.
func (c *Cache) load(ctx context.Context) {
	files, _ := os.ReadDir(c.options.Dir)
	for _, f := range slices.Backward(files) {
		if ctx.Err() != nil {
			return
		}
		suffix := filepath.Ext(f.Name())
		path := filepath.Join(c.options.Dir, strings.TrimSuffix(f.Name(), suffix))
		switch {
		case strings.HasPrefix(f.Name(), c.prefix):
		case suffix == recordsSuffix:
			c.loadSegment(path)
			c.due.Store(true)
			yield.Yield()
		case suffix == listSuffix && fileBytes(path+recordsSuffix) < 0:
			removeFiles(path)
		}
	}
}

func (c *Cache) loadSegment(path string) {
	s, err := c.openSegment(c.nextNumber(), path, 0)
	if err != nil {
		removeFiles(path)
		return
	}
	var listings []byte
	if list, err := os.Open(path + listSuffix); err == nil {
		listings, _ = io.ReadAll(io.LimitReader(list, segmentBytes))
		_ = list.Close()
	}
	size := max(0, fileBytes(path+recordsSuffix))
	s.written.Store(size)
	s.diskBytes.Store(size + int64(len(listings)))
	for ; len(listings) >= listingBytes; listings = listings[listingBytes:] {
		k, p := readListing(listings, s.number)
		if p.length > 0 && p.offset < segmentBytes && int64(p.offset)+int64(p.length) <= size && !c.keep(k) {
			c.index.set(k, noLocation, p)
		}
	}
	s.sealed.Store(true)
}

// fileBytes returns a file's size, or -1 if it cannot be found.
func fileBytes(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return info.Size()
}

func (c *Cache) freeBytes() int64 {
	if c.options.DiskFreeBytes != nil {
		if free, err := c.options.DiskFreeBytes(); err == nil {
			return free
		}
	}
	return math.MaxInt64
}

// trim drops the oldest segments until the local log has its headroom.
func (c *Cache) trim() {
	free := c.freeBytes()
	c.roomBytes.Store(max(0, free-putFreeBytesMin))
	if free >= headroomBytes {
		return
	}
	c.diskFailed(errFull)
	segments := c.allSegments()
	slices.SortFunc(segments, func(a, b *segment) int { return strings.Compare(a.path, b.path) })
	n := 0
	for ; n < len(segments) && free < headroomBytes; n++ {
		free += segments[n].diskBytes.Load()
	}
	c.drop(segments[:n], "the local log needs the space")
}

// If a disk loses newly written records lossesMax times, each within lossBackoff of the last, the
// cache stops writing to it for lossBackoff. Otherwise a node with a bad disk would download its
// values over and over.
const (
	lossesMax   = 3
	lossBackoff = time.Minute
)

// losses counts the times that the disk has lost segments which were created after its previous
// loss.
type losses struct {
	mu       sync.Mutex // guards the rest
	count    int
	at       time.Time
	numbered uint32 // Cache.numbered at the last loss
}

// dropLost drops the segments for which isLost returns true, and counts the loss against the disk.
func (c *Cache) dropLost(isLost func(*segment) bool, why string) {
	lost := slices.DeleteFunc(c.allSegments(), func(s *segment) bool { return !isLost(s) })
	c.drop(lost, why)
	l := &c.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.ContainsFunc(lost, func(s *segment) bool { return s.number > l.numbered }) {
		return
	}
	if time.Since(l.at) > lossBackoff {
		l.count = 0
	}
	c.mu.RLock()
	l.numbered = c.numbered
	c.mu.RUnlock()
	l.count++
	l.at = time.Now()
	if l.count >= lossesMax {
		c.diskFailed(errors.New("it keeps losing them"))
	}
}

// backingOff reports whether the disk has lost records too often to be tried again yet.
func (l *losses) backingOff() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count >= lossesMax && time.Since(l.at) <= lossBackoff
}

// check runs the tests of the disk that are too slow to run at every trimInterval.
func (c *Cache) check() {
	c.checkFiles()
	c.probeDisk()
}

// checkFiles drops the segments whose files were deleted or cut short.
func (c *Cache) checkFiles() {
	c.dropLost(func(s *segment) bool {
		// Load this before the file's size, since a writer extends the file first.
		written := s.written.Load()
		return fileBytes(s.path+recordsSuffix) < written && c.segment(s.number) != nil
	}, "their files are gone or cut short")
}

// probeDisk tries a disk that was full or had failed. If a test file can be written, it queues
// the records that have been waiting in memory.
func (c *Cache) probeDisk() {
	if !c.diskUnusable.Load() || c.losses.backingOff() || c.freeBytes() < putFreeBytesMin+segmentBytes {
		return
	}
	probe := filepath.Join(c.options.Dir, probeName)
	err := errors.Join(os.MkdirAll(c.options.Dir, 0o700), os.WriteFile(probe, make([]byte, 2*writeBytes), 0o600))
	_ = os.Remove(probe)
	if err == nil {
		c.diskUnusable.Store(false)
		c.options.Logger.Info("the disk takes cached values again")
		c.index.filter(func(k key, at slot) bool {
			if at.segment == inMemory {
				c.queue.add(k, int(at.length))
			}
			return true
		})
	}
}

func (c *Cache) diskFailed(err error) {
	if !c.diskUnusable.Swap(true) {
		c.options.Logger.Warn("the disk takes no more cached values", "error", err)
	}
}

func (c *Cache) close() {
	c.drain()
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writer.seal()
	c.diskUnusable.Store(true)
	c.mu.Lock()
	segments := c.segments
	c.segments = nil
	c.mu.Unlock()
	for _, s := range segments {
		_ = s.file.Close()
	}
}
