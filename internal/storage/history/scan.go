package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

const (
	// A reader may always fetch ownReadAheadBytes ahead of itself. While the bucket
	// keeps it waiting that grows, out of Options.ReadAheadBytes for all readers.
	ownReadAheadBytes = 16 << 20
	// cachedScanBytesMax is the longest scan whose chunks go into the disk cache. They come by way of the heap, and leave
	// dirty pages on the log's disk, so the writes pay for both. See journal/255-what-slows-writes-in-a-storm.md.
	cachedScanBytesMax = 64 << 20
	// fetchesMax bounds one reader's requests in flight.
	fetchesMax = 256
	// A reader holds so many blocks decompressed at most, and so many bytes and a block.
	decodeAheadMax      = 32
	decodeAheadBytesMax = 12 << 20
)

// ownBytes scales down a buffer that every reader has, for a node with little memory.
// A few stalled watchers are enough to have a dozen readers at once.
func (o *Options) ownBytes(most int64) int64 {
	const readers, least = 8, 2 << 20 // which holds a few blocks
	return min(most, max(o.ReadAheadBytes/readers, least))
}

// A Visitor is given runs of records that have changes, several at once and in
// any order, to do what can be done in parallel. The functions that it returns are
// called in order, until one returns false. The records' memory is used again
// after that call.
type Visitor func([]entry.Record) (inOrder func() bool)

// An Unpacker readies the value of a record's change, and perhaps the previous one. It has one caller at a time.
type Unpacker func(r entry.Record, change int, withPrevious bool)

// A PackedVisitor is a Visitor whose records' values may be packed, and whose previous values may need loading, until it calls
// unpack. That takes most of a scan's time, so it pays if some values are not needed. unpack lasts as long as the records.
type PackedVisitor func(_ []entry.Record, unpack Unpacker) (inOrder func() bool)

// packed is for a query that is not Deferred.
func (v Visitor) packed() PackedVisitor {
	return func(records []entry.Record, _ Unpacker) func() bool { return v(records) }
}

// inOrderVisitor returns a Visitor that does nothing in parallel, and never stops early.
func inOrderVisitor(visit func([]entry.Record)) Visitor {
	return func(records []entry.Record) func() bool {
		return func() bool {
			visit(records)
			return true
		}
	}
}

// A Gap is damage that a Scan or a Fetch has met. It visited all before the damage,
// and history may be sound again after Through.
type Gap struct {
	Through int64
	error
}

func (g *Gap) Unwrap() error { return g.error }

// gapThrough returns err, as a *Gap if it is damage.
func gapThrough(revision int64, err error) error {
	if errors.As(err, new(*archive.DamageError)) {
		return &Gap{revision, err}
	}
	return err
}

// errStopped ends a read whose Visitor has had enough.
var errStopped = errors.New("stopped")

// Scan visits the records from revision from on that had left memory when it was called, and returns the
// last such revision. Only the given keys are sure to have their values, and nil stands for all. Like Fetch, it fails with
// store.Compacted if the bucket no longer has them, and with an *archive.DamageError if it has lost them.
func (h *History) Scan(ctx context.Context, from int64, keys chunk.Ranges, visit Visitor) (through int64, err error) {
	_, inMemory := h.bounds()
	return inMemory - 1, ignoreStop(h.query(ctx, chunk.Query{From: from, Through: inMemory - 1, Keys: keys}, visit.packed()))
}

// query visits what q wants of the bucket and the spill.
func (h *History) query(ctx context.Context, q chunk.Query, visit PackedVisitor) error {
	if q.Empty() {
		return nil
	}
	return resuming(q.From, visit, func(from int64, visit PackedVisitor) error {
		excerpts, err := h.excerpts(ctx, q.Within(from, q.Through))
		if err != nil {
			return err
		}
		if q.Picks == nil {
			h.scanned.widen(excerpts, h.cachedBytesMax())
		}
		return h.read(ctx, h.fetchesOf(excerpts), visit)
	})
}

// resuming calls read, which visits records from a revision on. If the spill is trimmed under it,
// it calls read again for the records that are left, which the bucket then has.
func resuming(from int64, visit PackedVisitor, read func(from int64, visit PackedVisitor) error) error {
	for {
		err := read(from, func(records []entry.Record, unpack Unpacker) func() bool {
			next := records[len(records)-1].Revision + 1
			inOrder := visit(records, unpack)
			return func() bool {
				from = next
				return inOrder == nil || inOrder()
			}
		})
		if !errors.Is(err, archive.ErrSpillTrimmed) {
			return err
		}
	}
}

func (h *History) excerpts(ctx context.Context, q chunk.Query) (excerpts []archive.Excerpt, err error) {
	if q.Empty() {
		return nil, nil
	}
	err = h.withManifests(ctx, q.From, q.Through, func() { excerpts = nil }, func(m head.Manifest, from, through int64) error {
		more, err := h.archive.Excerpts(ctx, m, q.Within(from, through))
		excerpts = append(excerpts, more...)
		return err
	})
	return excerpts, err
}

// A fetch is how one reader gets an excerpt.
type fetch struct {
	archive.Excerpt
	streamed bool // it goes round the disk cache
	buffered bool // into a slab
}

// cachedBytesMax bounds a read that goes through the disk cache. A longer one would only flush that, and load the log's disk.
func (h *History) cachedBytesMax() int64 { return min(cachedScanBytesMax, h.archive.CacheBytes()) }

func (h *History) fetchesOf(excerpts []archive.Excerpt) []fetch {
	bytes, _ := totalOf(excerpts)
	long := bytes > h.cachedBytesMax()
	fetches := make([]fetch, len(excerpts))
	for i, x := range excerpts {
		// Readers of a few revisions often want the same ones, and share their requests.
		streamed := long && (x.Query.Picks == nil || bytes > ownReadAheadBytes)
		// A reader keeps its slabs to the end, so one unusual chunk must not set their size.
		fetches[i] = fetch{x, streamed, streamed && x.Bytes() <= 2*slabBytesMin}
	}
	return fetches
}

func totalOf(excerpts []archive.Excerpt) (bytes int64, requests int) {
	for _, x := range excerpts {
		bytes, requests = bytes+x.Bytes(), requests+x.Requests()
	}
	return bytes, requests
}

// Fetch visits the records that q picks, reading from the bucket only the blocks that hold them and their wanted values.
func (h *History) Fetch(ctx context.Context, q chunk.Query, visit Visitor) error {
	for !q.Empty() {
		if records, ok := h.Recent(q.From); ok {
			if !visit(records[:1])() {
				return nil
			}
			q = q.Within(q.From+1, q.Through)
			continue
		}
		_, inMemory := h.bounds()
		if err := h.query(ctx, q.Within(q.From, inMemory-1), visit.packed()); err != nil {
			return ignoreStop(err)
		}
		q = q.Within(inMemory, q.Through)
	}
	return nil
}

func ignoreStop(err error) error {
	if err == errStopped {
		return nil
	}
	return err
}

// withManifests divides the revisions from from through through between the bucket and the spill, and calls
// use with the manifest of each part, in order. If one turns out to be stale, it calls restart and begins again.
func (h *History) withManifests(ctx context.Context, from, through int64, restart func(), use func(m head.Manifest, from, through int64) error) error {
	for {
		spilled := h.archive.Spilled()
		inBucket := lastInBucket(spilled, through)
		var err error
		restart()
		if from <= inBucket {
			err = h.withManifest(ctx, from, inBucket, func(m head.Manifest) error {
				restart()
				return use(m, from, inBucket)
			})
		}
		if err == nil && inBucket < through {
			err = use(spilled, max(from, inBucket+1), through)
		}
		if !errors.Is(err, archive.ErrSpillTrimmed) {
			return err
		}
	}
}

// lastInBucket returns the last revision, up to through, for which the spill cannot stand in.
func lastInBucket(spilled head.Manifest, through int64) int64 {
	if through <= spilled.Tip.Revision {
		return min(through, spilled.Floor.Revision)
	}
	return through
}

// withManifest calls use with a manifest of the bucket that has the revisions from from through
// through. If the last one seen turns out to be stale, it reads the head.
func (h *History) withManifest(ctx context.Context, from, through int64, use func(head.Manifest) error) error {
	for fresh := false; ; fresh = true {
		m, _ := h.bounds()
		if from < m.FirstRevision() {
			return store.Compacted
		}
		err := fmt.Errorf("revision %d has not reached the bucket", through)
		if through <= m.Tip.Revision {
			if err = use(m); !errors.Is(err, archive.ErrGone) {
				return err
			}
		}
		if fresh {
			return err
		}
		if err := h.readHead(ctx); err != nil {
			return err
		}
	}
}

func (h *History) readHead(ctx context.Context) error {
	v, err := h.archive.CurrentHead(ctx)
	if err != nil {
		return err
	}
	h.mu.Lock()
	known := h.head
	h.mu.Unlock()
	// After a recovery the bucket may hold another history than the one shown here.
	if v.Cluster != known.Cluster || v.Recovered != known.Recovered {
		return errors.New("the bucket's history is no longer this node's")
	}
	h.SetHead(v.Head)
	return nil
}

// A block is one that has been downloaded. Its reader has done with the slab
// that comes with it, if any.
type block struct {
	archive.Packed
	query chunk.Query
	slab  []byte
	last  bool // of its excerpt
}

func (h *History) run(ctx context.Context, f fetch, buffer, slab []byte) (blocks []block, err error) {
	var packed []archive.Packed
	if f.streamed {
		packed, err = h.archive.DownloadExcerpt(ctx, f.Excerpt, buffer)
	} else {
		packed, err = h.archive.FetchExcerpt(ctx, f.Excerpt)
	}
	for i, p := range packed {
		blocks, slab = append(blocks, block{p, f.Query, slab, i == len(packed)-1}), nil
	}
	return blocks, gapThrough(f.Query.Through, err)
}

type decoded struct {
	block
	visit   func() bool
	scratch *archive.Scratch
	bytes   int
}

// read visits the records that the fetches want.
// Downloads run far ahead, since they are slow and compressed; decoding runs only
// a little ahead. Both use their buffers again, since each collection that their
// garbage caused would slow the writes.
func (h *History) read(ctx context.Context, fetches []fetch, visit PackedVisitor) error {
	var (
		decoding  inOrder[decoded]
		held      int // bytes, of those
		heldMax   = int(h.options.ownBytes(decodeAheadBytesMax))
		scratches []*archive.Scratch
		buffers   = h.newArena(fetches)
	)
	defer h.archive.NoteBuffer(int64(heldMax))()
	defer buffers.close()
	defer decoding.abandon()
	drainTo := func(n int) error {
		for decoding.len() > n || held > heldMax {
			d, _, err := decoding.next()
			if err != nil {
				return err
			}
			if d.visit != nil && !d.visit() {
				return errStopped
			}
			yield.Yield()
			if held -= d.bytes; d.bytes <= heldMax/4 { // or in time all would be that large
				scratches = append(scratches, d.scratch)
			}
			if d.last {
				d.Release()
			}
			if d.slab != nil {
				buffers.spare = append(buffers.spare, d.slab)
			}
		}
		return nil
	}

	for b, err := range h.download(ctx, fetches, buffers) {
		if err != nil {
			// The reader gets all that came before, so that it knows where it stopped.
			if earlier := drainTo(0); earlier != nil {
				return earlier
			}
			return h.explain(ctx, err)
		}
		release, err := h.archive.Admit(ctx, b.Packed)
		if err != nil {
			return err
		}
		d := decoded{block: b, scratch: new(archive.Scratch), bytes: b.DecodedBytes()}
		held += d.bytes
		if n := len(scratches); n > 0 {
			d.scratch, scratches = scratches[n-1], scratches[:n-1]
		}
		decoding.start(func() (decoded, error) {
			var err error
			if ended := h.decoders.do(ctx, func() {
				var records []entry.Record
				if records, err = b.Wanted(b.query, d.scratch); len(records) > 0 {
					yield.Yield()
					d.visit = visit(records, func(r entry.Record, i int, withPrevious bool) { b.Unpack(d.scratch, r, i, withPrevious) })
				}
			}); ended != nil {
				return d, ended
			}
			return d, gapThrough(min(b.Last, b.query.Through), err)
		})
		// A block that had to be admitted is far more than a reader may hold, so this visits it.
		err = drainTo(max(1, decodeAheadMax*heldMax/decodeAheadBytesMax))
		release()
		if err != nil {
			return err
		}
	}
	return drainTo(0)
}

// explain turns the deletion of a chunk into the compaction that allowed it.
func (h *History) explain(ctx context.Context, err error) error {
	if errors.Is(err, archive.ErrGone) && h.readHead(ctx) == nil {
		return store.Compacted
	}
	return err
}

// download yields the blocks that the fetches bring, in order.
func (h *History) download(ctx context.Context, fetches []fetch, buffers *arena) iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		var (
			running         inOrder[[]block]
			ahead, borrowed int64
			requests        int
		)
		own := h.options.ownBytes(ownReadAheadBytes)
		// What is on its way into the cache goes on when the reader stops, since a pass that turns back will want it.
		streaming, cancel := context.WithCancel(ctx)
		var streams sync.WaitGroup
		defer func() {
			cancel()
			streams.Wait()
			h.readAhead.Release(borrowed)
		}()
		for done, f := range fetches {
			for _, next := range fetches[done+running.len():] {
				if requests >= fetchesMax || ahead >= own+borrowed {
					break
				}
				ahead, requests = ahead+next.Bytes(), requests+next.Requests()
				var buffer, slab []byte
				if next.buffered {
					buffer, slab = buffers.cut(next.Bytes())
				}
				if !next.streamed {
					running.start(func() ([]block, error) { return h.run(ctx, next, nil, nil) })
					continue
				}
				streams.Add(1)
				running.start(func() ([]block, error) {
					defer streams.Done()
					return h.run(streaming, next, buffer, slab)
				})
			}
			blocks, waited, err := running.next()
			if err != nil {
				yield(block{}, err)
				return
			}
			more := min(3*(own+borrowed), h.options.ReadAheadBytes*3/4-borrowed)
			if waited && ahead >= own+borrowed && h.readAhead.TryAcquire(more) {
				borrowed += more
			}
			ahead, requests = ahead-f.Bytes(), requests-f.Requests()
			for _, b := range blocks {
				if !yield(b, nil) {
					return
				}
			}
		}
	}
}

// inOrder runs work in parallel, and gives the results in the order it was begun.
type inOrder[R any] struct{ pending []chan outcome[R] }

type outcome[R any] struct {
	result R
	err    error
}

func (q *inOrder[R]) len() int { return len(q.pending) }

func (q *inOrder[R]) start(work func() (R, error)) {
	done := make(chan outcome[R], 1)
	q.pending = append(q.pending, done)
	go func() {
		result, err := work()
		done <- outcome[R]{result, err}
	}()
}

// next returns the oldest result, and whether it had to be waited for.
func (q *inOrder[R]) next() (result R, waited bool, err error) {
	done := q.pending[0]
	q.pending, waited = q.pending[1:], len(done) == 0
	o := <-done
	return o.result, waited, o.err
}

// abandon waits for the work that is still running.
func (q *inOrder[R]) abandon() {
	for _, done := range q.pending {
		<-done
	}
}
