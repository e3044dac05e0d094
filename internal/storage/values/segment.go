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
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	recordsSuffix = ".records1"
	listSuffix    = ".list1"
	probeName     = "probe"
)

var errWouldWait = errors.New("the read would wait for the disk, or for a descriptor")

// FilesPossible returns a cache's share of the process's limit on open files.
func FilesPossible() int {
	const divisor, usualLimit = 16, 1024
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		files.Cur = usualLimit
	}
	return int(min(files.Cur, math.MaxInt32) / divisor)
}

// A segment is a file of records, with a second file that lists them for the next process.
type segment struct {
	number    uint32
	path      string       // without a suffix
	file      *os.File     // is nil beyond Options.FilesMax, and each read then opens it
	diskBytes atomic.Int64 // of both files
	written   atomic.Int64 // bytes of records
	synced    atomic.Int64 // of those
	sealed    atomic.Bool
	sealedAt  atomic.Int64 // by Cache.clock
	doubted   atomic.Bool  // it has lost a record since the last marking began
	spoiled   atomic.Bool  // a write to it has failed, so its records may be only in the kernel's memory
	cutTo     atomic.Int64 // its size when it was last found too short
}

// read fills b with the record at p.
func (c *Cache) read(p location, b []byte, mayWait bool) error {
	s := c.segment(p.segment)
	switch {
	case s == nil:
		return os.ErrNotExist
	case !mayWait && s.file == nil:
		return errWouldWait
	case !mayWait:
		return readNoWait(s.file, b, int64(p.offset))
	}
	file, err := s.file, error(nil)
	if file == nil {
		if file, err = openRecords(s.path, 0); errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			return errWouldWait
		} else if err != nil {
			return err
		}
	}
	defer s.release(file)
	_, err = file.ReadAt(b, int64(p.offset))
	return err
}

func openRecords(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path+recordsSuffix, flags|os.O_RDWR|noAccessTime, 0o600)
	if err == nil {
		stopReadAhead(file)
	}
	return file, err
}

// release closes a file of s's records, unless it is the one that s keeps.
func (s *segment) release(file *os.File) {
	if file != s.file {
		_ = file.Close()
	}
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

// newPrefix makes the names of files sort by age.
func newPrefix() string { return fmt.Sprintf("%016x-", time.Now().UnixNano()) }

func (c *Cache) nextNumber() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.numbered++
	return c.numbered
}

// openSegment returns a segment, and a file for the caller to release.
func (c *Cache) openSegment(number uint32, path string, flags int) (*segment, *os.File, error) {
	file, err := openRecords(path, flags)
	if err != nil {
		return nil, nil, err
	}
	c.mu.Lock()
	if c.segments == nil {
		c.mu.Unlock()
		return nil, nil, errors.Join(os.ErrClosed, file.Close())
	}
	defer c.mu.Unlock()
	s := &segment{number: number, path: path}
	if c.segments[number] = s; c.open < c.options.FilesMax {
		s.file, c.open = file, c.open+1
	}
	return s, file, nil
}

func (c *Cache) createSegment() (s *segment, file, list *os.File, err error) {
	number := c.nextNumber()
	path := filepath.Join(c.options.Dir, fmt.Sprintf("%s%08x", c.prefix, number))
	if err = os.MkdirAll(c.options.Dir, 0o700); err != nil {
		return nil, nil, nil, err
	}
	if list, err = os.OpenFile(path+listSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return nil, nil, nil, err
	}
	if s, file, err = c.openSegment(number, path, os.O_CREATE|os.O_EXCL); err != nil {
		_ = list.Close()
		removeFiles(path)
		return nil, nil, nil, err
	}
	return s, file, list, nil
}

func removeFiles(path string) {
	_ = os.Remove(path + listSuffix)
	_ = os.Remove(path + recordsSuffix)
}

// remove deletes a segment, unless that has been done or Run has ended.
func (c *Cache) remove(s *segment) {
	c.mu.Lock()
	_, found := c.segments[s.number]
	delete(c.segments, s.number)
	if found && s.file != nil {
		c.open--
	}
	c.mu.Unlock()
	if !found {
		return
	}
	if s.file != nil {
		// Otherwise the work of freeing the blocks could fall to a reader that cannot wait.
		_ = s.file.Truncate(0)
		defer s.file.Close()
	}
	removeFiles(s.path)
}

// drop removes segments whose values may still be wanted.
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
	s, file, err := c.openSegment(c.nextNumber(), path, 0)
	if err != nil {
		removeFiles(path)
		return
	}
	s.release(file)
	var listings []byte
	if list, err := os.Open(path + listSuffix); err == nil {
		listings, _ = io.ReadAll(io.LimitReader(list, segmentBytes))
		_ = list.Close()
	}
	size := max(0, fileBytes(path+recordsSuffix))
	s.written.Store(size)
	s.synced.Store(size) // or the kernel soon will have
	s.diskBytes.Store(size + int64(len(listings)))
	for ; len(listings) >= listingBytes; listings = listings[listingBytes:] {
		k, p := readListing(listings, s.number)
		if p.length > 0 && p.offset < segmentBytes && int64(p.offset)+int64(p.length) <= size && !c.keep(k) {
			c.index.set(k, nowhere, p)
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

// A disk that loses what was written since its last loss, lossesMax times within restInterval
// of each other, is left alone for that long. Otherwise a node would download its values for ever.
const (
	lossesMax    = 3
	restInterval = time.Minute
)

// losses counts those.
type losses struct {
	mu       sync.Mutex // guards the rest
	count    int
	at       time.Time
	numbered uint32 // the Cache's, at the last one
}

// doubt has the next marking read what is left of a segment that has lost a record. So the node fetches all
// that is rotten in one pass over the bucket, and keeps what is sound, of which it may have the last copy.
func (c *Cache) doubt(s *segment) {
	s.doubted.Store(true)
	c.due.Store(true)
	c.countLoss(s)
}

// countLoss counts a loss in s against the disk.
func (c *Cache) countLoss(s *segment) {
	l := &c.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.number <= l.numbered {
		return
	}
	if time.Since(l.at) > restInterval {
		l.count = 0
	}
	c.mu.RLock()
	l.count, l.at, l.numbered = l.count+1, time.Now(), c.numbered
	c.mu.RUnlock()
	if l.count >= lossesMax {
		c.diskFailed(errors.New("it keeps losing them"))
	}
}

// backingOff reports whether the disk is being left alone.
func (l *losses) backingOff() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count >= lossesMax && time.Since(l.at) <= restInterval
}

// check looks for segments that were deleted or cut short, and tries an unusable disk again.
func (c *Cache) check() {
	var gone []*segment
	for _, s := range c.allSegments() {
		written := s.written.Load() // before the size, which grows first
		switch size := fileBytes(s.path + recordsSuffix); {
		case size >= written || c.segment(s.number) == nil:
		case size <= 0:
			gone = append(gone, s)
			c.countLoss(s)
		case s.cutTo.Swap(size) != size:
			c.doubt(s)
		}
	}
	c.drop(gone, "their files are gone or empty")

	if !c.diskUnusable.Load() || c.losses.backingOff() || c.freeBytes() < putFreeBytesMin+segmentBytes {
		return
	}
	probe := filepath.Join(c.options.Dir, probeName)
	err := errors.Join(os.MkdirAll(c.options.Dir, 0o700), os.WriteFile(probe, make([]byte, 2*pieceBytes), 0o600))
	_ = os.Remove(probe)
	if err == nil {
		c.diskUnusable.Store(false)
		c.options.Logger.Info("the disk takes cached values again")
		c.index.filter(func(k key, at slot) bool {
			if at.segment == inMemory {
				c.queue.add(k, int(at.length), brief)
			}
			return true
		})
	}
}

// writeFailed has the next marking read s, which may be nil, and its sweep move what is sound to another segment.
func (c *Cache) writeFailed(s *segment, err error) {
	if c.diskFailed(err); s != nil {
		c.failedWrites.Add(1)
		s.spoiled.Store(true)
		s.doubted.Store(true)
		c.due.Store(true)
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
	c.sealWriters()
	c.diskUnusable.Store(true)
	c.mu.Lock()
	segments := c.segments
	c.segments = nil
	c.mu.Unlock()
	for _, s := range segments {
		if s.file != nil {
			_ = s.file.Close()
		}
	}
}
