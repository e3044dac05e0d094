package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

const (
	// A reader may always download ownReadAheadBytes ahead of what it has visited. Each time that
	// it has to wait for the bucket, its allowance grows, up to three quarters of
	// History.readAhead.
	ownReadAheadBytes = 16 << 20
	// cachedScanBytesMax is the longest scan whose chunks go into the disk cache. Caching a
	// gigabyte kept the log's disk busy for seconds, and slowed writes: see
	// journal/255-what-slows-writes-in-a-storm.md.
	cachedScanBytesMax = 32 << 20
	// fetchesMax bounds one reader's requests in flight.
	fetchesMax = 256
	// decodersMax bounds the cores that decompress blocks, for all readers together. With more, a
	// burst of blocks leaves no core for the writes.
	decodersMax = 4
	// A reader holds at most decodeAheadMax decompressed blocks, and at most decodeAheadBytesMax
	// plus one block.
	decodeAheadMax      = 32
	decodeAheadBytesMax = 12 << 20
	// blockReadBytes is the memory for reading one block, compressed and decoded together.
	blockReadBytes = 512 << 10
)

// ownBytes returns the size of a buffer that every reader has: most, or less on a node with little
// memory. A few stalled watchers are enough to keep a dozen readers open at once.
func (h *History) ownBytes(most int64) int64 {
	const readers, least = 8, 2 << 20 // which holds a few blocks
	return min(most, max(h.readAhead.Max()/readers, least))
}

// chargeReader charges Options.Readers, without waiting for room, for the buffers of a reader that
// will read at most the given number of blocks.
func (h *History) chargeReader(blocks int) (release func()) {
	bytes := h.readerBytes(blocks)
	h.options.Readers.Force(bytes)
	return func() { h.options.Readers.Shrink(bytes) }
}

func (h *History) readerBytes(blocks int) int64 {
	return min(int64(blocks)*blockReadBytes, h.ownBytes(ownReadAheadBytes)+h.ownBytes(decodeAheadBytesMax))
}

// A Visitor processes the records of a Scan or a Fetch in two steps. First the Visitor itself is
// called with a run of records, each of which has changes. These calls run concurrently and in any
// order, and should do the work that can be done in parallel. Then the functions that they returned
// are called in revision order, on the caller's goroutine, until one returns false. A run's memory
// is reused once its function has returned.
type Visitor func([]entry.Record) (inOrder func() bool)

// inOrderVisitor returns a Visitor that does nothing in parallel, and never stops early.
func inOrderVisitor(visit func([]entry.Record)) Visitor {
	return func(records []entry.Record) func() bool {
		return func() bool {
			visit(records)
			return true
		}
	}
}

// A Gap is the error of a Scan or a Fetch that has met damage. Every record before the damage has
// been visited, and the history may be readable again after Through.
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

// Scan visits the records from revision from up to the last revision that had left memory when it
// was called, and returns that revision. Like Fetch, it fails with store.Compacted if the bucket
// has dropped the records, and with an *archive.DamageError if they are damaged or missing.
func (h *History) Scan(ctx context.Context, from int64, visit Visitor) (through int64, err error) {
	_, inMemory := h.bounds()
	through = inMemory - 1
	if from > through {
		return through, nil
	}
	var chunks []head.Chunk
	err = h.withManifests(ctx, from, through, func() { chunks = nil }, func(m head.Manifest, from, through int64) error {
		more, err := h.archive.Chunks(ctx, m, from, through)
		chunks = append(chunks, more...)
		return err
	})
	if err != nil {
		return 0, err
	}
	var bytes int64
	for _, c := range chunks {
		bytes += c.Bytes
	}
	fetches := make([]fetch, len(chunks))
	for i, c := range chunks {
		fetches[i] = h.fetchOfChunk(c, through, h.tooLongToCache(bytes))
	}
	defer h.chargeReader(math.MaxInt32)()
	return through, ignoreStop(h.read(ctx, fetches, from, through, visit))
}

// tooLongToCache reports whether a read of this many bytes should bypass the disk cache. Caching it
// would only evict everything else, and keep the log's disk busy.
func (h *History) tooLongToCache(bytes int64) bool {
	return bytes > min(cachedScanBytesMax, h.archive.CacheBytes())
}

func (h *History) fetchOfChunk(c head.Chunk, through int64, streamed bool) fetch {
	// A reader keeps its slabs until it ends, so one unusually large chunk must not set their size.
	buffered := streamed && c.Bytes <= 2*slabBytesMin
	return fetch{min(c.Last.Revision, through), c.Bytes, buffered, func(ctx context.Context, buffer []byte) ([]archive.Packed, error) {
		if streamed {
			return h.archive.DownloadChunk(ctx, c, buffer)
		}
		return h.archive.FetchChunk(ctx, c)
	}}
}

func (h *History) fetchOfBlock(b archive.Block, through int64) fetch {
	return fetch{min(b.Last, through), b.Bytes, false, func(ctx context.Context, _ []byte) ([]archive.Packed, error) {
		packed, err := h.archive.FetchBlock(ctx, b)
		return []archive.Packed{packed}, err
	}}
}

// Fetch visits the records of some ascending revisions, reading from the bucket
// only the blocks that hold them.
func (h *History) Fetch(ctx context.Context, revisions []int64, visit Visitor) error {
	defer h.chargeReader(len(revisions))()
	return h.fetch(ctx, revisions, visit)
}

// fetch is Fetch for a caller that has been charged for its buffers.
func (h *History) fetch(ctx context.Context, revisions []int64, visit Visitor) error {
	for len(revisions) > 0 {
		if records, ok := h.Recent(revisions[0]); ok {
			inOrder := visit(records[:1])
			if more := inOrder(); !more {
				return nil
			}
			revisions = revisions[1:]
			continue
		}
		_, inMemory := h.bounds()
		n, _ := slices.BinarySearch(revisions, inMemory)
		visited, err := h.fetchBlocks(ctx, revisions[:n], visit)
		if errors.Is(err, archive.ErrSpillTrimmed) {
			n = visited
		} else if err != nil {
			return ignoreStop(err)
		}
		revisions = revisions[n:]
	}
	return nil
}

// blocks returns the blocks that hold some ascending revisions.
func (h *History) blocks(ctx context.Context, revisions []int64) (blocks []archive.Block, err error) {
	err = h.withManifests(ctx, revisions[0], revisions[len(revisions)-1], func() { blocks = nil }, func(m head.Manifest, from, through int64) error {
		first, _ := slices.BinarySearch(revisions, from)
		end, _ := slices.BinarySearch(revisions, through+1)
		more, err := h.archive.Blocks(ctx, m, revisions[first:end])
		blocks = append(blocks, more...)
		return err
	})
	return blocks, err
}

// fetchBlocks visits the records of revisions that have left memory, and returns how many it visited.
func (h *History) fetchBlocks(ctx context.Context, revisions []int64, visit Visitor) (visited int, err error) {
	from, through := revisions[0], revisions[len(revisions)-1]
	blocks, err := h.blocks(ctx, revisions)
	if err != nil {
		return 0, err
	}
	fetches := make([]fetch, len(blocks))
	for i, b := range blocks {
		fetches[i] = h.fetchOfBlock(b, through)
	}
	err = h.read(ctx, fetches, from, through, func(records []entry.Record) func() bool {
		end, _ := slices.BinarySearch(revisions, records[len(records)-1].Revision+1)
		inOrder := visit(slices.DeleteFunc(records, func(r entry.Record) bool {
			_, wanted := slices.BinarySearch(revisions, r.Revision)
			return !wanted
		}))
		return func() bool {
			visited = end
			return inOrder == nil || inOrder()
		}
	})
	return visited, err
}

func ignoreStop(err error) error {
	if err == errStopped {
		return nil
	}
	return err
}

// withManifests divides the revisions [from, through] between the bucket and the spill, and calls use
// with the manifest of each part, in order. The two may overlap in one chunk. If a manifest turns out to
// be stale, it calls restart and begins again.
func (h *History) withManifests(ctx context.Context, from, through int64, restart func(), use func(m head.Manifest, from, through int64) error) error {
	for {
		spilled, inBucket := h.archive.Spilled(), through
		if through <= spilled.Tip.Revision {
			inBucket = min(through, spilled.Floor.Revision)
		}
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

// withManifest calls use with a manifest of the bucket that covers the revisions [from, through]. If
// the last manifest that the History was given turns out to be stale, it reads the head from the bucket
// and tries once more.
func (h *History) withManifest(ctx context.Context, from, through int64, use func(head.Manifest) error) error {
	for fresh := false; ; fresh = true {
		m, _ := h.bounds()
		if from < m.FirstRevision() {
			return store.Compacted
		}
		err := fmt.Errorf("revision %d has not reached the bucket", through)
		if through <= m.Tip.Revision {
			err = use(m)
			if !errors.Is(err, archive.ErrGone) {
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

// A fetch is one request to the bucket.
type fetch struct {
	last     int64 // the last revision that the reader wants from it
	bytes    int64
	buffered bool // do can use a buffer of that size
	do       func(ctx context.Context, buffer []byte) ([]archive.Packed, error)
}

// A block is a downloaded block that is still compressed. slab, if not nil, is an earlier slab of
// the arena, which can be reused once this block has been visited.
type block struct {
	archive.Packed
	slab []byte
}

func (f fetch) run(ctx context.Context, buffer, slab []byte) ([]block, error) {
	packed, err := f.do(ctx, buffer)
	blocks := make([]block, len(packed))
	for i, p := range packed {
		blocks[i].Packed = p
		if i == 0 {
			blocks[i].slab = slab
		}
	}
	return blocks, gapThrough(f.last, err)
}

// A decoded is a block that has been decoded, and waits for its turn to be visited.
type decoded struct {
	visit   func() bool
	scratch *archive.Scratch
	bytes   int
	slab    []byte
}

// read runs the fetches, and visits their records in the revisions [from, through]. Downloads run
// far ahead of the visitor, since they are slow and their data is compressed. Decoding runs only a
// little ahead. Both reuse their buffers, since each garbage collection that they caused would slow
// the writes.
func (h *History) read(ctx context.Context, fetches []fetch, from, through int64, visit Visitor) error {
	var (
		decoding  wait.Pipeline[decoded]
		held      int // the decoded size of the blocks in decoding
		heldMax   = int(h.ownBytes(decodeAheadBytesMax))
		scratches []*archive.Scratch
		buffers   = h.newArena(fetches)
	)
	defer buffers.close()
	defer decoding.Drain()
	// drainTo visits decoded blocks, in order, until at most n are left and they fit in heldMax.
	drainTo := func(n int) error {
		for decoding.Len() > n || held > heldMax {
			d, _, err := decoding.Next()
			if err != nil {
				return err
			}
			if stop := d.visit != nil && !d.visit(); stop {
				return errStopped
			}
			yield.Yield()
			held -= d.bytes
			// A large buffer is not reused, or in time all of them would be that large.
			if d.bytes <= heldMax/4 {
				scratches = append(scratches, d.scratch)
			}
			if d.slab != nil {
				buffers.spare = append(buffers.spare, d.slab)
			}
		}
		return nil
	}

	for b, err := range h.download(ctx, fetches, buffers) {
		if err != nil {
			// Visit all the blocks before the failure, so that the caller knows where it stopped.
			if earlier := drainTo(0); earlier != nil {
				return earlier
			}
			return h.explain(ctx, err)
		}
		if b.Last < from || b.After >= through {
			continue
		}
		// The spill's first blocks may repeat revisions of the bucket's last.
		first := from
		from = b.Last + 1
		release, err := h.archive.Admit(ctx, b.Packed)
		if err != nil {
			return err
		}
		d := decoded{scratch: new(archive.Scratch), bytes: b.DecodedBytes(), slab: b.slab}
		held += d.bytes
		if n := len(scratches); n > 0 {
			d.scratch, scratches = scratches[n-1], scratches[:n-1]
		}
		decoding.Go(func() (decoded, error) {
			if err := h.decoders.Acquire(ctx, 1); err != nil {
				return d, err
			}
			defer h.decoders.Release(1)
			yield.Yield()
			records, err := b.Records(d.scratch)
			records = slices.DeleteFunc(records, func(r entry.Record) bool {
				return len(r.Changes) == 0 || r.Revision < first || r.Revision > through
			})
			if len(records) > 0 {
				d.visit = visit(records)
			}
			return d, gapThrough(min(b.Last, through), err)
		})
		// A block so large that Admit reserved memory for it exceeds heldMax. So drainTo visits it
		// before that memory is released.
		err = drainTo(max(1, decodeAheadMax*heldMax/decodeAheadBytesMax))
		release()
		if err != nil {
			return err
		}
	}
	return drainTo(0)
}

// explain returns store.Compacted in place of an error which says that a chunk has been deleted,
// since only a compaction allows that. It reads the head first, so that Oldest agrees.
func (h *History) explain(ctx context.Context, err error) error {
	if !errors.Is(err, archive.ErrGone) {
		return err
	}
	if headErr := h.readHead(ctx); headErr != nil {
		return err
	}
	return store.Compacted
}

// download yields the blocks that the fetches bring, in order.
func (h *History) download(ctx context.Context, fetches []fetch, buffers *arena) iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		var (
			running      wait.Pipeline[[]block]
			ahead, extra int64
		)
		own := h.ownBytes(ownReadAheadBytes)
		ctx, cancel := context.WithCancel(ctx)
		defer func() {
			cancel()
			running.Drain()
			h.readAhead.Shrink(extra)
		}()
		for done, f := range fetches {
			for _, next := range fetches[done+running.Len():] {
				if running.Len() == fetchesMax || ahead >= own+extra {
					break
				}
				ahead += next.bytes
				var buffer, slab []byte
				if next.buffered {
					buffer, slab = buffers.cut(next.bytes)
				}
				running.Go(func() ([]block, error) { return next.run(ctx, buffer, slab) })
			}
			blocks, waited, err := running.Next()
			if err != nil {
				yield(block{}, err)
				return
			}
			// If the reader had to wait although it had used its whole allowance, the allowance is
			// too small for the bucket's latency. It grows fourfold, as far as there is room.
			more := min(3*(own+extra), h.readAhead.Max()*3/4-extra)
			if waited && ahead >= own+extra && h.readAhead.TryGrow(more) {
				extra += more
			}
			ahead -= f.bytes
			for _, b := range blocks {
				if !yield(b, nil) {
					return
				}
			}
		}
	}
}
