package values

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/writeback"
)

const (
	// Every record starts within segmentBytes. A segment's last may end beyond.
	segmentBytes = 16 << 20
	pieceBytes   = writeback.PieceBytes
	// drainInterval is how long less than a piece waits in memory.
	drainInterval = 100 * time.Millisecond
	// A listing is a key, an offset and a length in a segment's list file.
	listingBytes = 16

	// A segment is begun only with so much of the disk free. Put stops well before trim would undo
	// its work. Sweep frees more than it takes, so it may begin with whatever trim leaves.
	sweepFreeBytesMin = headroomBytes - segmentBytes
	putFreeBytesMin   = headroomBytes + 4*segmentBytes
)

var errFull = errors.New("the disk is nearly full")

// A queue names the records that wait in memory for the disk, so Options.MemoryBytes bounds it.
type queue struct {
	filled chan struct{} // is signalled when there is a piece to write

	mu    sync.Mutex // guards what follows
	keys  [lifespans][]key
	bytes int
}

func (q *queue) add(k key, recordBytes int, expected lifespan) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.keys[expected] = append(q.keys[expected], k)
	if q.bytes += recordBytes; q.bytes >= pieceBytes {
		select {
		case q.filled <- struct{}{}:
		default:
		}
	}
}

func (q *queue) hasFullWrite() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes >= pieceBytes
}

func (q *queue) take() (keys [lifespans][]key) {
	q.mu.Lock()
	defer q.mu.Unlock()
	keys, q.keys, q.bytes = q.keys, [lifespans][]key{}, 0
	return keys
}

func (c *Cache) keepDraining(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-c.queue.filled:
		case <-time.After(wait.OnBeat(drainInterval)):
		case <-ctx.Done():
		}
		c.drain()
	}
}

// drain moves the queued records to the disk. If that fails they stay in memory, and check queues them again.
func (c *Cache) drain() {
	c.writing.Lock()
	defer c.writing.Unlock()
	for expected, keys := range c.queue.take() {
		if c.diskUnusable.Load() || !c.writers[expected].addFromMemory(keys) {
			return
		}
	}
	if c.refused.Swap(false) {
		c.due.Store(true)
	}
}

// sealWriters needs c.writing.
func (c *Cache) sealWriters() {
	for i := range c.writers {
		c.writers[i].seal()
	}
}

// A writer moves records to one segment after another. It has one caller at a time.
// Its methods report false if the disk failed, and the unwritten records are then where they were.
type writer struct {
	cache        *Cache
	freeBytesMin int64

	segment    *segment // or nil
	file, list *os.File

	// These have been added and not yet written.
	sources []keyLocation
	lengths []uint32 // on the disk
	records []byte
}

type keyLocation struct {
	key   key
	place location
}

func appendListing(b []byte, k key, p location) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(b, k[:]...), p.offset), p.length)
}

func readListing(b []byte, segment uint32) (key, location) {
	return key(b), location{segment, binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:])}
}

// addFromMemory writes those of keys whose records are in memory.
func (w *writer) addFromMemory(keys []key) bool {
	index := &w.cache.index
	for some := range slices.Chunk(keys, touchedKeys) {
		index.touch(some)
		for _, k := range some {
			if p, record := index.find(k); record != nil && !w.add(k, p, record) {
				return false
			}
		}
	}
	return w.flush()
}

// add takes a record that moves, or a new one from nowhere.
func (w *writer) add(k key, from location, record []byte) bool {
	start := len(w.records)
	if w.records = append(w.records, record...); from.segment == inMemory || from == nowhere {
		w.records = w.cache.options.Key.Encrypt(w.records, start, nil)
	}
	w.sources, w.lengths = append(w.sources, keyLocation{k, from}), append(w.lengths, uint32(len(w.records)-start))
	return len(w.records) < pieceBytes || w.flush()
}

// flush writes the records that were added, and then points the index at them.
func (w *writer) flush() bool {
	if len(w.sources) == 0 {
		return true
	}
	err := w.write()
	w.sources, w.lengths, w.records = w.sources[:0], w.lengths[:0], w.records[:0]
	if err != nil {
		w.cache.writeFailed(w.segment, err)
	}
	if err != nil || w.segment.written.Load() > segmentBytes-pieceBytes {
		return w.seal() && err == nil
	}
	return true
}

func (w *writer) write() (err error) {
	if w.segment != nil && w.cache.segment(w.segment.number) == nil {
		w.seal() // the segment was dropped
	}
	if w.segment == nil {
		if w.cache.freeBytes() < w.freeBytesMin+int64(len(w.records)) {
			return errFull
		}
		if w.segment, w.file, w.list, err = w.cache.createSegment(); err != nil {
			return err
		}
	}
	s := w.segment
	start := s.written.Load()
	listings := make([]byte, 0, len(w.sources)*listingBytes)
	offset := uint32(start)
	for i, source := range w.sources {
		listings = appendListing(listings, source.key, location{s.number, offset, w.lengths[i]})
		offset += w.lengths[i]
	}
	s.diskBytes.Add(int64(len(w.records) + len(listings)))
	if err := writeback.WriteAt(w.file, w.records, start); err != nil {
		return err
	}
	if _, err := w.list.Write(listings); err != nil {
		return err
	}
	s.written.Add(int64(len(w.records)))
	for i, source := range w.sources {
		if i%touchedKeys == 0 {
			for _, next := range w.sources[i:min(i+touchedKeys, len(w.sources))] {
				w.cache.index.touchOne(next.key)
			}
		}
		k, to := readListing(listings[i*listingBytes:], s.number)
		w.cache.index.set(k, source.place, to)
	}
	return nil
}

// seal ends the present segment, if there is one.
func (w *writer) seal() bool {
	s := w.segment
	if s == nil {
		return true
	}
	err := errors.Join(writeback.Start(w.file, s.written.Load()/pieceBytes*pieceBytes, 0), writeback.Start(w.list, 0, 0), w.list.Close())
	if err != nil && w.cache.segment(s.number) != nil { // or else it has been dropped, and its file closed
		w.cache.writeFailed(s, err)
	}
	s.release(w.file)
	w.segment, w.file, w.list = nil, nil, nil
	s.sealedAt.Store(w.cache.clock.Load())
	s.sealed.Store(true)
	return !s.spoiled.Load()
}
