package values

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	// Every record starts within the first segmentBytes of its segment. The last one may end beyond
	// that.
	segmentBytes = 16 << 20
	// writeBytes is how much is written at a time. A writer has at most two such writes in the
	// disk's queue, which bounds how long it can delay a sync of the local log.
	writeBytes = 256 << 10
	// drainInterval is the longest that records wait in memory when they are too few to fill a
	// write.
	drainInterval = 100 * time.Millisecond
	// listingBytes is the size of a listing: the key, offset and length of one record, in a
	// segment's list file.
	listingBytes = 16

	// A new segment is begun only if this much of the disk is free. The limit for Put is well above
	// headroomBytes, so that trim does not undo its work. Sweep frees more than it writes, so its
	// limit is below what trim leaves free.
	sweepFreeBytesMin = headroomBytes - segmentBytes
	putFreeBytesMin   = headroomBytes + 4*segmentBytes
)

var errFull = errors.New("the disk is nearly full")

// A queue lists the records that wait in memory to be written to the disk. Options.Memory bounds
// those records, and so bounds the queue.
type queue struct {
	filled chan struct{} // is signalled when the records fill a write

	mu    sync.Mutex // guards what follows
	keys  []key
	bytes int
}

func (q *queue) add(k key, recordBytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.keys = append(q.keys, k)
	q.bytes += recordBytes
	if q.bytes >= writeBytes {
		wait.Wake(q.filled)
	}
}

func (q *queue) hasFullWrite() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes >= writeBytes
}

func (q *queue) take() (keys []key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	keys = q.keys
	q.keys, q.bytes = nil, 0
	return keys
}

func (c *Cache) keepDraining(ctx context.Context) {
	ticker := time.NewTicker(drainInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-c.queue.filled:
		case <-ticker.C:
		case <-ctx.Done():
		}
		c.drain()
	}
}

// drain writes the queued records to the disk. If that fails they stay in memory, and probeDisk
// queues them again once the disk works.
func (c *Cache) drain() {
	c.writing.Lock()
	defer c.writing.Unlock()
	keys := c.queue.take()
	if c.diskUnusable.Load() {
		return
	}
	for _, k := range keys {
		p, record := c.index.find(k)
		if record == nil {
			continue
		}
		if ok := c.writer.add(k, p, record); !ok {
			return
		}
	}
	flushed := c.writer.flush()
	if flushed && c.refused.Swap(false) {
		c.due.Store(true)
	}
}

// A writer appends records to a segment, and begins another when that one is full. It is not safe
// for concurrent use. Its methods report false if the disk has failed, and the records that were
// not written then stay at their old locations.
type writer struct {
	cache        *Cache
	freeBytesMin int64

	segment *segment // or nil
	list    *os.File

	// These are the records that have been added and not yet written, and where each came from.
	sources []keyLocation
	records []byte
}

type keyLocation struct {
	key      key
	location location
}

func appendListing(b []byte, k key, p location) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(b, k[:]...), p.offset), p.length)
}

func readListing(b []byte, segment uint32) (key, location) {
	return key(b), location{segment, binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:])}
}

func (w *writer) add(k key, from location, record []byte) bool {
	w.sources, w.records = append(w.sources, keyLocation{k, from}), append(w.records, record...)
	return len(w.records) < writeBytes || w.flush()
}

// flush writes the records that were added, and then points the index at them.
func (w *writer) flush() bool {
	if len(w.sources) == 0 {
		return true
	}
	err := w.write()
	w.sources, w.records = w.sources[:0], w.records[:0]
	if err != nil {
		w.cache.diskFailed(err)
	}
	if err != nil || w.segment.written.Load() > segmentBytes-writeBytes {
		w.seal()
	}
	return err == nil
}

func (w *writer) write() (err error) {
	if w.segment != nil && w.cache.segment(w.segment.number) == nil {
		w.seal() // the segment was dropped
	}
	if w.segment == nil {
		if w.cache.freeBytes() < w.freeBytesMin+int64(len(w.records)) {
			return errFull
		}
		w.segment, w.list, err = w.cache.createSegment()
		if err != nil {
			return err
		}
	}
	s := w.segment
	start := s.written.Load()
	listings := make([]byte, 0, len(w.sources)*listingBytes)
	offset := uint32(start)
	for _, source := range w.sources {
		listings = appendListing(listings, source.key, location{s.number, offset, source.location.length})
		offset += source.location.length
	}
	s.diskBytes.Add(int64(len(w.records) + len(listings)))
	if err := writeThrough(s.file, w.records, start); err != nil {
		return err
	}
	if _, err := w.list.Write(listings); err != nil {
		return err
	}
	s.written.Add(int64(len(w.records)))
	for i, source := range w.sources {
		k, to := readListing(listings[i*listingBytes:], s.number)
		w.cache.index.set(k, source.location, to)
	}
	return nil
}

// writeThrough writes b, and has the kernel write back each writeBytes as soon as they are
// complete. Left to itself, the kernel would gather hundreds of megabytes and write them at once,
// and the local log's syncs would wait for that.
func writeThrough(f *os.File, b []byte, at int64) error {
	for len(b) > 0 {
		n, err := f.WriteAt(b[:min(int64(len(b)), writeBytes-at%writeBytes)], at)
		if err != nil {
			return err
		}
		at, b = at+int64(n), b[n:]
		if at%writeBytes == 0 {
			yield.WriteBack(f, at-writeBytes, writeBytes)
		}
	}
	return nil
}

// seal ends the present segment, if there is one.
func (w *writer) seal() {
	s := w.segment
	if s == nil {
		return
	}
	yield.WriteBack(s.file, s.written.Load()/writeBytes*writeBytes, 0)
	yield.WriteBack(w.list, 0, 0)
	_ = w.list.Close()
	w.segment, w.list = nil, nil
	s.sealed.Store(true)
}
