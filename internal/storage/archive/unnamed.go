package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file reads the tail of a leader's log from chunks that the head does not name.

// TraceNext is TraceSuccessor for the chunk after the tip. If it finds no successor, it returns the chunks that begin there.
func (a *Archive) TraceNext(ctx context.Context, h *head.Head) (entry.Position, []bucket.Object, error) {
	ctx = withoutRetries(ctx)
	listed, err := a.listNext(ctx, h)
	if err != nil {
		return entry.Position{}, nil, err
	}
	if c, err := a.successorAmong(ctx, h, listed); err != nil || c.Last.Index != 0 {
		return c.Last, nil, err
	}
	return entry.Position{}, listed, nil
}

// TraceTail is TraceSuccessor for the tip's own thousand. It also returns the chunks that reach beyond an index,
// and that no later epoch wrote than h spans. The latest writer's come first.
func (a *Archive) TraceTail(ctx context.Context, h *head.Head, beyond entry.Index) (entry.Position, []bucket.Object, error) {
	listed, err := a.List(withoutRetries(ctx), thousandPrefix(h, thousandAfter(h.Tip.Index)))
	if err != nil {
		return entry.Position{}, nil, err
	}
	// Each later request is repeated by itself, or a bucket that throttles would never allow the last.
	if c, err := a.successorAmong(ctx, h, listed); err != nil || c.Last.Index != 0 {
		return c.Last, nil, err
	}
	chunks, err := a.listTail(ctx, h, beyond, listed)
	return entry.Position{}, chunks, err
}

// A drain may leave hundreds of chunks unnamed, and each tells only where the next begins. So once a walk has taken
// tailSteps listings, each further step lists tailLookahead thousands side by side, if chunks are short enough for that to help.
const (
	tailSteps     = 8
	tailLookahead = 64
)

// listTail goes on from that listing to the thousand after the index, and to that after each chunk.
func (a *Archive) listTail(ctx context.Context, h *head.Head, beyond entry.Index, listed []bucket.Object) (chunks []bucket.Object, _ error) {
	thousands := slices.Compact([]entry.Index{thousandAfter(h.Tip.Index), thousandAfter(beyond)})
	lists := map[entry.Index][]bucket.Object{thousands[0]: listed}
	for i := 0; i < len(thousands); i++ {
		if _, known := lists[thousands[i]]; !known {
			wanted := []entry.Index{thousands[i]}
			if i >= tailSteps && thousands[i]-thousands[i-1] < tailLookahead/4 {
				for n := range entry.Index(tailLookahead - 1) {
					wanted = append(wanted, thousands[i]+1+n)
				}
			}
			found, err := collect(ctx, a, wanted, func(ctx context.Context, n entry.Index) ([]bucket.Object, error) {
				return a.List(ctx, thousandPrefix(h, n))
			})
			if err != nil {
				return nil, err
			}
			for j, n := range wanted {
				lists[n] = found[j]
			}
		}
		for _, o := range lists[thousands[i]] {
			l, ours := objname.Parse(o.Name)
			if !ours || l.Writer > h.LastEpoch() || l.Writer < h.Tip.Epoch || l.Last <= h.Tip.Index {
				continue
			}
			if l.Last > beyond {
				chunks = append(chunks, o)
			}
			if next := thousandAfter(l.Last); !slices.Contains(thousands, next) {
				thousands = append(thousands, next)
			}
		}
	}
	slices.SortFunc(chunks, func(x, y bucket.Object) int {
		lx, _ := objname.Parse(x.Name)
		ly, _ := objname.Parse(y.Name)
		return cmp.Or(cmp.Compare(ly.Writer, lx.Writer), objname.CompareChunks(x.Name, y.Name))
	})
	return chunks, nil
}

// ReadTail returns the entries of those chunks that go on from a position without a gap: some, even with an error.
// It passes over a chunk that cannot be opened, and the jump of a recovery that was undone.
// It adds to arrived each byte that comes in, but only once, however often a get begins again.
func (a *Archive) ReadTail(ctx context.Context, chunks []bucket.Object, after entry.Position, arrived *atomic.Int64) (tail []*entry.Entry, _ error) {
	// No head names them, so their damage is none of the keeper's business.
	aside := New(a.bucket, Options{Keys: a.opts.Keys, Parallelism: a.opts.Parallelism, TransferBytes: a.opts.TransferBytes,
		Now: a.opts.Now, Sleep: a.opts.Sleep, Logger: a.opts.Logger})
	var wanted []bucket.Object
	reach := after.Index
	for _, o := range chunks {
		if l, _ := objname.Parse(o.Name); l.First <= reach+1 && l.Last > after.Index && o.Bytes > trailerBytes {
			wanted, reach = append(wanted, o), max(reach, l.Last)
		}
	}
	read := func(ctx context.Context, o bucket.Object) ([]entry.Record, error) {
		var furthest int64
		got := func(bytes int64) {
			if bytes > furthest {
				arrived.Add(bytes - furthest)
				furthest = bytes
			}
		}
		records, err := aside.readListedChunk(bucket.WithProgress(ctx, got), o)
		if err == nil {
			got(o.Bytes) // not every backend reports
		}
		if IsDamage(err) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, ErrGone) || errors.As(err, new(crypt.Mismatch)) {
			return nil, nil
		}
		return records, err
	}
	err := pipeline(ctx, aside, wanted, func(o bucket.Object) int64 { return o.Bytes }, read, func(records []entry.Record) error {
		records = slices.DeleteFunc(records, func(r entry.Record) bool { return r.Index <= after.Index })
		if n := len(records); n > 0 && records[0].Follows(after) && !entry.JumpedAhead(records[n-1].Revision, after.Revision) {
			for _, r := range records {
				tail, after = append(tail, r.Entry), r.Position
			}
		}
		return nil
	})
	return tail, err
}

// readListedChunk downloads a chunk that only a listing tells of, footer and all.
func (a *Archive) readListedChunk(ctx context.Context, o bucket.Object) ([]entry.Record, error) {
	unnamed := object{name: o.Name, namedBy: func(context.Context, head.Manifest) bool { return false }}
	_, sections, err := a.download(ctx, unnamed, 0, o.Bytes-trailerBytes, nil)
	if err != nil {
		return nil, err
	}
	footer, err := decodeFooter(sections[max(0, len(sections)-footerSections):], o.Bytes)
	if err != nil {
		return nil, err
	}
	c := footer.chunks[0].Chunk
	blocks, err := a.packedBlocks(c, sections)
	if err != nil {
		return nil, err
	}
	return a.decodeChunk(c, blocks)
}
