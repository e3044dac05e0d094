package values

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const segmentsPerSync = 8

// rewrite moves the live records out of the segments, and removes those. The records get segments
// of their own, since a value that has lasted is likely to last longer than a new one.
func (c *Cache) rewrite(ctx context.Context, segments []*segment, live map[uint32]int64) {
	if len(segments) == 0 {
		return
	}
	survivors := map[uint32][]keyLocation{}
	for _, s := range segments {
		survivors[s.number] = nil
	}
	c.index.filter(func(k key, at slot) bool {
		if list, chosen := survivors[at.segment]; chosen {
			survivors[at.segment] = append(list, keyLocation{k, at.location()})
		}
		return true
	})

	r := rewriter{writer: writer{cache: c, freeBytesMin: sweepFreeBytesMin}, pace: pace{cache: c, began: time.Now(), resumedAt: time.Now()}, failedWrites: c.failedWrites.Load()}
	defer r.writer.seal()
	for _, s := range segments {
		r.pace.total += live[s.number] + deletionWork(s)
	}
	// One sync of the copies serves several deletions, unless their room is needed.
	var emptied []*segment
	for i, s := range segments {
		moved := r.move(ctx, survivors[s.number])
		if moved {
			emptied = append(emptied, s)
		}
		if !moved || i == len(segments)-1 || len(emptied) == segmentsPerSync || c.isShortOfRoom() {
			r.delete(ctx, emptied)
			emptied = emptied[:0]
		}
		if !moved {
			return
		}
	}
}

// A rewriter is a writer that keeps a pace.
type rewriter struct {
	writer       writer
	pace         pace
	buffer       []byte
	failedWrites int64 // the cache's, as it began
}

// delete removes segments whose survivors have been moved, once the copies are durable.
func (r *rewriter) delete(ctx context.Context, emptied []*segment) {
	if len(emptied) == 0 {
		return
	}
	if r.writer.cache.syncFiles(); r.writer.cache.failedWrites.Load() != r.failedWrites {
		return
	}
	for _, s := range emptied {
		r.writer.cache.remove(s)
		r.pace.rest(ctx, deletionWork(s))
	}
}

// move reports whether all the survivors, which are in one segment, have left it.
func (r *rewriter) move(ctx context.Context, survivors []keyLocation) bool {
	c := r.writer.cache
	slices.SortFunc(survivors, func(a, b keyLocation) int { return cmp.Compare(a.place.offset, b.place.offset) })
	for len(survivors) > 0 && ctx.Err() == nil {
		// One read takes all the records that start within a piece of the first.
		span, n := survivors[0].place, 0
		for ; n < len(survivors) && survivors[n].place.offset-span.offset < pieceBytes; n++ {
			span.length = max(span.length, survivors[n].place.offset-span.offset+survivors[n].place.length)
		}
		r.buffer = slices.Grow(r.buffer[:0], int(span.length))[:span.length]
		spanErr := c.read(span, r.buffer, true)
		var copied int64
		for _, v := range survivors[:n] {
			copied += int64(v.place.length)
			record, err := r.buffer[v.place.offset-span.offset:][:v.place.length], spanErr
			if err != nil { // one bad sector fails the whole span
				err = c.read(v.place, record, true)
			}
			if err != nil && err != errWouldWait {
				c.lose(v.key, v.place)
			} else if err != nil || !r.writer.add(v.key, v.place, record) {
				return false
			}
		}
		survivors = survivors[n:]
		r.pace.rest(ctx, copied)
	}
	return r.writer.flush() && ctx.Err() == nil
}
