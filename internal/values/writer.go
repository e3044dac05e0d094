package values

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
)

const (
	// segmentBytes is the size at which a segment is sealed. Its last record may go beyond.
	segmentBytes = 16 << 20
	// pieceBytes is how much is written at a time, and two pieces are the most that one
	// writer has in the disk's queue, ahead of a sync of the local log.
	pieceBytes = 256 << 10
	// A listing is a key, an offset and a length in a segment's list file.
	listingBytes = 16

	// A segment is begun only with so much of the disk free. Sweep may go further than Put,
	// since it frees more than it takes. Neither goes so far that trim would undo its work.
	sweepFreeBytesMin = headroomBytes + 2*segmentBytes
	putFreeBytesMin   = sweepFreeBytesMin + 2*segmentBytes
)

var errFull = errors.New("the disk is nearly full")

// A writer appends records to one segment after another. It has one caller at a time.
type writer struct {
	cache        *Cache
	freeBytesMin int64

	segment  *segment // or nil
	list     *os.File
	listings []byte // of the records in the segment's tail
}

func appendListing(b []byte, k key, p place) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(append(b, k[:]...), p.offset), p.length)
}

func readListing(b []byte, segment uint32) (key, place) {
	return key(b), place{segment, binary.LittleEndian.Uint32(b[8:]), binary.LittleEndian.Uint32(b[12:])}
}

// append adds a record and moves its key there, as index.set does. It reports false if the disk cannot take it.
func (w *writer) append(k key, record []byte, from place) bool {
	if w.segment != nil && w.cache.segment(w.segment.number) == nil {
		w.seal() // the segment was dropped
	}
	if w.segment == nil {
		if err := w.begin(len(record)); err != nil {
			w.cache.diskFailed(err)
			return false
		}
	}
	s := w.segment
	p := place{s.number, uint32(s.written) + uint32(len(s.tail)), uint32(len(record))}
	s.setTail(s.written, append(s.tail, record...))
	w.listings = appendListing(w.listings, k, p)
	w.cache.index.set(k, from, p)
	switch {
	case p.offset+p.length >= segmentBytes:
		w.seal()
	case len(s.tail) >= pieceBytes:
		w.flush()
	default:
		return true
	}
	p, _ = w.cache.index.find(k)
	return p != nowhere
}

func (w *writer) begin(recordBytes int) (err error) {
	if w.cache.freeBytes() < w.freeBytesMin+int64(recordBytes) {
		return errFull
	}
	w.segment, w.list, err = w.cache.createSegment()
	return err
}

// flush writes the segment's tail. If that fails, the tail's records go to memory and the segment ends.
func (w *writer) flush() {
	s := w.segment
	if s == nil || len(s.tail) == 0 {
		return
	}
	err := w.writeTail()
	written := s.written + int64(len(s.tail))
	if err != nil {
		written = s.written
		for listing := range slices.Chunk(w.listings, listingBytes) {
			k, p := readListing(listing, s.number)
			if !w.cache.index.setInMemory(k, p, s.tail[int64(p.offset)-written:][:p.length]) {
				w.cache.lose(k, p)
			}
		}
	}
	s.diskBytes.Add(int64(len(s.tail) + len(w.listings)))
	w.listings = w.listings[:0]
	s.setTail(written, s.tail[:0])
	if err != nil {
		if w.cache.segment(s.number) != nil {
			w.cache.diskFailed(err)
		}
		w.seal()
	}
}

// writeTail hands each piece to the disk as it is completed. Left to itself, the kernel would
// gather hundreds of megabytes and write them at once, and the local log's syncs would wait.
func (w *writer) writeTail() error {
	s := w.segment
	for at, rest := s.written, s.tail; len(rest) > 0; {
		n, err := s.file.WriteAt(rest[:min(int64(len(rest)), pieceBytes-at%pieceBytes)], at)
		if err != nil {
			return err
		}
		at, rest = at+int64(n), rest[n:]
		if at%pieceBytes == 0 {
			writeBack(s.file, at-pieceBytes, pieceBytes)
		}
	}
	_, err := w.list.Write(w.listings)
	return err
}

// seal ends the present segment, if there is one.
func (w *writer) seal() {
	w.flush()
	s := w.segment
	if s == nil {
		return
	}
	writeBack(s.file, s.written-s.written%pieceBytes, 0)
	writeBack(w.list, 0, 0)
	_ = w.list.Close()
	w.segment, w.list = nil, nil
	s.setTail(s.written, nil)
	s.sealed.Store(true)
}
