package archive

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file finds the entry for a restore by time. Each entry is stamped by its leader's wall
// clock, which may have been wrong. Stopping at the first stamp past the requested time would
// stop at the first wrong stamp. So a stamp is trusted only if it is consistent with the
// others:
//
//   - Take the stamp of each chunk's last entry, and drop those in the future. The longest
//     non-decreasing subsequence of the rest is trusted.
//   - For an entry between two trusted stamps, its Clock gives the minimum time since the
//     first and until the second. That bounds the entry's time, and gives it exactly if the
//     leader did not change. A stamp outside the bounds is replaced by one of the bounds.

const (
	// stampSlack is how far two good clocks may disagree.
	stampSlack = time.Second
	// futureSlack is how far behind this machine's own clock may be.
	futureSlack = time.Minute
)

// lastEntryBy returns the index of the last entry made at or before the given time. If the
// retained history starts later than that, it returns 0.
func (a *Archive) lastEntryBy(ctx context.Context, m head.Manifest, at time.Time) (entry.Index, error) {
	chunks, err := a.chunksAfter(ctx, m, m.Floor.Index)
	if err != nil {
		return 0, err
	}
	then := at.UnixMilli()
	bounds := stampBounds{future: max(then, a.opts.Now().UnixMilli()) + futureSlack.Milliseconds()}
	trusted := trustedChunks(chunks, bounds.future)

	// The answer lies between the last trusted chunk that ends by then and the end of the next
	// trusted chunk.
	next := sort.Search(len(trusted), func(i int) bool { return chunks[trusted[i]].Wall > then })
	last, from, to := m.Floor.Index, 0, len(chunks)
	if next > 0 {
		from = trusted[next-1] + 1
		c := chunks[from-1]
		last = c.Last.Index
		bounds.epoch = c.Last.Epoch
		bounds.before, err = a.lastStamp(ctx, c)
		if err != nil && !isDamage(err) {
			return 0, err
		}
	} else if last > 0 && then < m.Snapshots[0].Wall && m.Snapshots[0].Wall <= bounds.future {
		return 0, nil
	}
	if next < len(trusted) {
		to = trusted[next] + 1
		bounds.after, err = a.lastStamp(ctx, chunks[to-1])
		if err != nil && !isDamage(err) {
			return 0, err
		}
	}

	passed := false
	corrected := false
	for i := from; i < to && !passed; i++ {
		err := a.visitChunk(ctx, chunks[i], func(r entry.Record) {
			if passed || r.Index <= last {
				return
			}
			wall := bounds.correct(r.Entry)
			passed = wall > then
			corrected = corrected || wall != r.Wall
			if !passed {
				last = r.Index
			}
		})
		if err != nil {
			return 0, err
		}
	}
	if corrected {
		a.opts.Logger.Warn("a leader's clock was wrong around that time, so the entries' times were worked out from those before and after")
	}
	return last, nil
}

// trustedChunks returns the indexes of the longest subsequence of chunks whose stamps do not
// decrease, and are no later than future.
func trustedChunks(chunks []head.Chunk, future int64) []int {
	var (
		ends     []int // ends[n] is the chunk with the earliest stamp that ends a series of n+1
		previous = make([]int, len(chunks))
	)
	for i, c := range chunks {
		if c.Wall > future {
			continue
		}
		n := sort.Search(len(ends), func(n int) bool { return chunks[ends[n]].Wall > c.Wall })
		if n > 0 {
			previous[i] = ends[n-1]
		}
		if n == len(ends) {
			ends = append(ends, i)
		}
		ends[n] = i
	}
	series := slices.Clone(ends)
	for n := len(series) - 1; n > 0; n-- {
		series[n-1] = previous[series[n]]
	}
	return series
}

// stampBounds holds the trusted stamps before and after a run of entries. Either may be zero.
type stampBounds struct {
	before, after entry.Stamp
	epoch         entry.Epoch // of before
	future        int64
}

// correct returns the best estimate of the time at which e was made.
func (b *stampBounds) correct(e *entry.Entry) int64 {
	hasBefore, hasAfter := b.before != entry.Stamp{}, b.after != entry.Stamp{}
	earliest, latest := int64(0), b.future
	if hasBefore {
		earliest = b.before.Wall + e.Clock - b.before.Clock
	}
	if hasAfter {
		latest = b.after.Wall + e.Clock - b.after.Clock
	}
	switch slack := stampSlack.Milliseconds(); {
	case earliest-slack <= e.Wall && e.Wall <= latest+slack:
		return e.Wall
	case hasBefore && (e.Epoch == b.epoch || !hasAfter):
		return earliest
	}
	// The Clock does not count the time without a leader before e's epoch, so e's time is
	// uncertain. The latest possible time may leave e out of a restore, which is safer than
	// including a write that the operator wants to undo.
	return latest
}
