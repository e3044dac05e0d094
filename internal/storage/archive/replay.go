package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	// A run is applied once it takes a part in runShare of the state's memory, and at least
	// runBytesMin. Shorter ones would each copy most of the tree.
	runShare    = 4
	runBytesMin = 16 << 20
)

// replay applies the entries after r.state, up to the moment.
func (r *restorer) replay(ctx context.Context, m head.Manifest) error {
	return r.replayOnto(ctx, m, r.state.Position(), r.state.MemoryBytes(), func() bool { return true })
}

// loadAndReplay makes s the state, and replays. The chunks are read while s loads.
// If it fails to, r.state stays as it was.
func (r *restorer) loadAndReplay(ctx context.Context, m head.Manifest, s head.Snapshot) (loadErr, replayErr error) {
	loaded := make(chan struct{})
	jobs := []func(context.Context) error{
		func(ctx context.Context) error {
			defer close(loaded)
			var state *store.State
			if state, loadErr = r.LoadSnapshot(ctx, s); loadErr == nil {
				r.state = state
			}
			return loadErr
		},
		func(ctx context.Context) error {
			return r.replayOnto(ctx, m, s.At, min(s.Weight, r.opts.TransferBytes), func() bool { <-loaded; return loadErr == nil })
		},
	}
	_, replayErr = collect(ctx, r.Archive, jobs, func(ctx context.Context, job func(context.Context) error) (any, error) { return nil, job(ctx) })
	return loadErr, replayErr
}

// replayOnto is replay for a state that is known so far by its position and a guess at its
// memory. ready waits for r.state to be that state, and is false if it never will.
func (r *restorer) replayOnto(ctx context.Context, m head.Manifest, from entry.Position, weight int64, ready func() bool) error {
	chunks, err := r.chunksAfter(ctx, m, from.Index)
	if err != nil {
		return err
	}
	run := store.NewRun(from)
	// One run is applied while the next is read.
	var (
		applying sync.WaitGroup
		applied  = weight // the state's memory, once applying is done
	)
	defer applying.Wait()
	apply := func() {
		applying.Wait()
		full := run
		run, weight = store.NewRun(run.Last()), applied
		r.start(&applying, func() {
			if ready() {
				r.state = r.state.ApplyRun(full)
				applied = r.state.MemoryBytes()
			}
		})
	}
	progress, buffers := r.newProgress("replaying chunks", len(chunks)), r.newBuffers()
	decodeAhead := r.opts.decodeAhead()
	queue := make([]queuedChunk, len(chunks))
	for i, c := range chunks {
		if queue[i] = (queuedChunk{c, make(chan struct{})}); i < decodeAhead {
			close(queue[i].turn)
		}
	}
	held := queue[min(decodeAhead, len(queue)):]
	err = pipeline(ctx, r.Archive, queue, func(c queuedChunk) int64 { return replayBytes(c.Chunk) }, func(ctx context.Context, c queuedChunk) (chunkRun, error) {
		x, err := r.readRun(ctx, c, from.Index, buffers)
		x.Sort()
		return x, err
	}, func(x chunkRun) error {
		if len(held) > 0 {
			close(held[0].turn)
			held = held[1:]
		}
		if x.After() != run.Last() {
			return errDiverged
		}
		if run.Extend(x.Run); x.reached {
			return errReached
		}
		if progress.advance(); run.Bytes() > max(weight/runShare, runBytesMin) {
			apply()
		}
		return nil
	})
	switch apply(); {
	case errors.Is(err, errReached):
		return nil
	case err == nil && run.Last() != m.Tip:
		return errDiverged
	}
	return err
}

type queuedChunk struct {
	head.Chunk
	turn chan struct{} // closed once it may be decoded
}

func (c queuedChunk) awaitTurn(ctx context.Context) error {
	select {
	case <-c.turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func hasSummaries(c head.Chunk) bool { return c.Summary < c.Footer }

// replayBytes returns how much of c a replay downloads.
func replayBytes(c head.Chunk) int64 {
	if hasSummaries(c) {
		return c.Footer - c.Summary
	}
	return c.Bytes
}

// An chunkRun is the entries of one chunk that a replay needs.
type chunkRun struct {
	*store.Run
	reached bool // the next is past the moment
}

// readRun reads c's summaries or, if it has none, its blocks.
func (r *restorer) readRun(ctx context.Context, c queuedChunk, after entry.Index, buffers buffers) (chunkRun, error) {
	buffer := buffers.get(replayBytes(c.Chunk))
	defer buffers.put(buffer)
	x := chunkRun{Run: store.NewShortRun(c.After)}
	add := func(e *entry.Entry) {
		if e.Index <= after {
			x.Run = store.NewShortRun(e.Position)
		} else if x.reached = x.reached || !r.includes(e.Position); !x.reached {
			x.Add(e)
		}
	}
	if hasSummaries(c.Chunk) {
		_, sections, err := r.download(ctx, chunkObject(c.Chunk), c.Summary, c.Footer-c.Summary, buffer)
		if err == nil {
			err = c.awaitTurn(ctx)
		}
		if err == nil {
			err = r.walkSummaries(c.Chunk, sections, add)
		}
		return x, err
	}
	blocks, err := r.DownloadChunk(ctx, c.Chunk, buffer)
	if err == nil {
		err = c.awaitTurn(ctx)
	}
	if err != nil {
		return x, err
	}
	var scratch Scratch
	decode := func(b Packed) ([]entry.Record, error) {
		maybeYield(len(scratch.raw))
		return b.summaries(&scratch)
	}
	err = r.walkChunk(c.Chunk, blocks, decode, func(record entry.Record) { add(record.Entry) })
	return x, err
}

// walkSummaries is walkChunk for c's summaries. yield must not keep the entries.
func (a *Archive) walkSummaries(c head.Chunk, sections []section, yield func(*entry.Entry)) error {
	at := c.After
	decode := decodeSummaries
	if c.Apart {
		decode = decodeRecordsOnly
	}
	err := decode(sections, func(e *entry.Entry) error {
		if !e.Follows(at) {
			return errDiverged
		}
		at = e.Position
		yield(e)
		return nil
	})
	if err != nil || at != c.Last {
		return a.brokenChain(c)
	}
	return nil
}

// decodeSummaries passes yield each entry, in the same memory, until either fails.
func decodeSummaries(sections []section, yield func(*entry.Entry) error) (err error) {
	var (
		raw []byte
		e   entry.Entry
	)
	for _, s := range sections {
		if raw, err = s.unpack(raw); err != nil {
			return err
		}
		for r := codec.NewReader(raw); r.Len() > 0; {
			if _, err := e.DecodeSummary(r.Bytes()); err != nil {
				return err
			}
			if err := yield(&e); err != nil {
				return err
			}
		}
		maybeYield(len(raw))
	}
	return nil
}

// decodeRecordsOnly is decodeSummaries for blocks of records.
func decodeRecordsOnly(sections []section, yield func(*entry.Entry) error) error {
	var scratch Scratch
	unpacked := 0 // since the last yield
	for _, s := range sections {
		records, err := Packed{section: s}.summaries(&scratch)
		for i := 0; err == nil && i < len(records); i++ {
			err = yield(records[i].Entry)
		}
		if err != nil {
			return err
		}
		if unpacked += len(scratch.raw); unpacked >= defaultBlockBytes {
			maybeYield(unpacked)
			unpacked = 0
		}
	}
	return nil
}

func (a *Archive) brokenChain(c head.Chunk) error {
	return a.damaged(objname.Chunk(c), fmt.Errorf("%w: its entries do not lead from %v to %v", codec.ErrCorrupt, c.After, c.Last))
}

// Records passes yield every retained record, from the one after m's floor
// through its tip, until yield fails. yield may keep them.
func (a *Archive) Records(ctx context.Context, m head.Manifest, yield func(entry.Record) error) error {
	chunks, err := a.AllChunks(ctx, m)
	if err != nil {
		return err
	}
	return a.recordsIn(ctx, chunks, m.Floor.Index, yield)
}

// RecordsAfter is Records from the one after an index. It returns ErrNotRetained if that is below the floor.
func (a *Archive) RecordsAfter(ctx context.Context, m head.Manifest, after entry.Index, yield func(entry.Record) error) error {
	if after < m.Floor.Index {
		return fmt.Errorf("entry %d is %w", after+1, ErrNotRetained)
	}
	chunks, err := a.chunksAfter(ctx, m, after)
	if err != nil {
		return err
	}
	return a.recordsIn(ctx, chunks, after, yield)
}

func (a *Archive) recordsIn(ctx context.Context, chunks []head.Chunk, after entry.Index, yield func(entry.Record) error) error {
	progress := a.newProgress("reading chunks", len(chunks))
	download := func(ctx context.Context, c head.Chunk) ([]Packed, error) { return a.DownloadChunk(ctx, c, nil) }
	return pipeline(ctx, a, chunks, chunkBytes, download, func(blocks []Packed) error {
		records, err := a.decodeChunk(blocks[0].Chunk, blocks)
		if err != nil {
			return err
		}
		progress.advance()
		for _, r := range records {
			if r.Index <= after {
				continue
			}
			if err := yield(r); err != nil {
				return err
			}
		}
		return nil
	})
}

func chunkBytes(c head.Chunk) int64 { return c.Bytes }

// decodeChunk returns c's records. Their entries are fit for a state to keep. Only
// the blocks tell how much memory that takes, so chunks are decoded one at a time, and their blocks side by side.
func (a *Archive) decodeChunk(c head.Chunk, blocks []Packed) (all []entry.Record, err error) {
	decoded := map[int64][]entry.Record{} // by their blocks' offsets
	decode := func(_ context.Context, b Packed) (func(), error) {
		records, err := b.Records(nil)
		return func() { decoded[b.Offset] = records }, err
	}
	limits := ordered.Limits{Items: min(a.opts.Parallelism, decodersMax)}
	if err := ordered.Run(context.Background(), limits, blocks, nil, decode, func(keep func()) error { keep(); return nil }); err != nil {
		return nil, err
	}
	if err := a.walkChunk(c, blocks, func(b Packed) ([]entry.Record, error) { return decoded[b.Offset], nil }, func(r entry.Record) { all = append(all, r) }); err != nil {
		return nil, err
	}
	return all, nil
}

// walkChunk passes yield c's records, and checks that they lead from its After to
// its Last.
func (a *Archive) walkChunk(c head.Chunk, blocks []Packed, decode func(Packed) ([]entry.Record, error), yield func(entry.Record)) error {
	at, chained := c.After, true
	for _, b := range blocks {
		records, err := decode(b)
		if err != nil {
			return err
		}
		for _, r := range records {
			if at, chained = r.Position, chained && r.Follows(at); chained {
				yield(r)
			}
		}
		chained = chained && at.Revision == b.Last
	}
	if !chained || at != c.Last {
		return a.brokenChain(c)
	}
	return nil
}
