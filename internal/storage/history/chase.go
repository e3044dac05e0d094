package history

import (
	"context"
	"math"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

// chaseFactor is how many times as far behind as the oldest recent record a reader may be, and have records kept for it.
const chaseFactor = 8

// pieceBytes of recent records, with what they replaced, take about a third of a millisecond to unpack.
const pieceBytes = 256 << 10

// A Chase is for a reader that must catch up with the writes. The bucket takes a third of a second to answer, and on a
// busy node more records leave memory meanwhile. So a reader that only ever fetched what had left would never get into
// memory, however quick it is. Records therefore linger for a Chase that is near, and after one miss its scans aim ahead.
type Chase struct {
	history *History
	first   int64 // the oldest record that was recent when it began
	missed  bool  // a whole scan has not brought it into memory
}

// Chase returns one that is for one goroutine, and must be closed.
func (h *History) Chase() *Chase {
	_, first := h.bounds()
	return &Chase{history: h, first: first}
}

// Recent is History.Recent that also has the records which linger for c. Its reader needs none before from.
func (c *Chase) Recent(from int64) (records []entry.Record, inMemory bool) {
	h := c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	records, inMemory = c.findLocked(from)
	next := h.Current().Revision() + 1
	if !inMemory && !c.missed && (next-from)/chaseFactor > next-h.recent.from {
		from = math.MaxInt64
	}
	c.missed = c.missed && !inMemory
	h.lingering.setCursor(c, from)
	return records, inMemory
}

func (c *Chase) findLocked(from int64) (records []entry.Record, inMemory bool) {
	h := c.history
	if from >= h.recent.from {
		records, _ = h.recent.since(from)
		return records, true
	}
	if lingering := h.lingering.after(from); from >= c.first && len(lingering) > 0 && lingering[0].Revision == from {
		return lingering, true
	}
	return nil, false
}

// Scan is History.Scan, but may go on into records that are still recent, and unpacks only what it is asked to.
func (c *Chase) Scan(ctx context.Context, from int64, keys chunk.Ranges, visit PackedVisitor) (through int64, err error) {
	h := c.history
	m, inMemory := h.bounds()
	if through = inMemory - 1; c.missed {
		through = max(through, min(max(m.Tip.Revision, h.archive.SpilledRevision()), h.Current().Revision()))
	}
	stopped := false
	err = ignoreStop(h.query(ctx, chunk.Query{From: from, Through: through, Keys: keys, Deferred: true}, func(records []entry.Record, unpack Unpacker) func() bool {
		next := records[len(records)-1].Revision + 1
		inOrder := visit(records, unpack)
		return func() bool {
			if stopped = !inOrder(); stopped {
				return false
			}
			if _, stopped = c.Recent(next); stopped {
				through = next - 1
			}
			return !stopped
		}
	}))
	c.missed = c.missed || err == nil && !stopped
	return through, err
}

// ScanRecent visits the records from from through through, for as long as Recent has them. They come in pieces,
// so that unpacking their values is spread and bounded as it is for a Scan.
func (c *Chase) ScanRecent(ctx context.Context, from, through int64, visit Visitor) {
	type visited struct {
		inOrder func() bool
		bytes   int
		next    int64
	}
	var (
		h         = c.history
		heldMax   = int(h.options.ownBytes(decodeAheadBytesMax))
		visiting  inOrder[visited]
		held      int
		records   []entry.Record
		unvisited = from
	)
	defer h.archive.NoteBuffer(int64(heldMax))()
	defer visiting.abandon()
	for {
		if len(records) == 0 && from <= through {
			c.Recent(unvisited)
			h.mu.Lock()
			records, _ = c.findLocked(from)
			h.mu.Unlock()
		}
		if len(records) > 0 && visiting.len() < decodeAheadMax && held < heldMax {
			piece, bytes := firstPiece(records)
			next := piece[len(piece)-1].Revision + 1
			records, from, held = records[len(piece):], next, held+bytes
			visiting.start(func() (v visited, err error) {
				err = h.unpackers.do(ctx, func() { v = visited{visit(piece), bytes, next} })
				return v, err
			})
			continue
		}
		if visiting.len() == 0 {
			return
		}
		v, _, err := visiting.next()
		if err != nil || !v.inOrder() {
			return
		}
		held, unvisited = held-v.bytes, v.next
		yield.Yield()
	}
}

// firstPiece returns the records that first reach pieceBytes once they are unpacked, or all.
func firstPiece(records []entry.Record) (_ []entry.Record, bytes int) {
	for i, r := range records {
		if bytes += int(r.Size()); bytes >= pieceBytes {
			return records[:i+1], bytes
		}
	}
	return records, bytes
}

// Close lets go of what lingers for c.
func (c *Chase) Close() {
	h := c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lingering.setCursor(c, math.MaxInt64)
	h.trimRecent()
}
