package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// An entry is stamped by its leader's wall clock, which may have been wrong. To
// stop at the first stamp past a time would stop at the first wrong one. So a stamp
// is believed only if it fits among the others:
//
//   - Of the stamps that end chunks, and are not in the future, the longest series
//     that never goes back is believed.
//   - Between two of those, an entry's Clock says how long it came after the one and
//     before the other, at least. That bounds its time, exactly so under one leader.
//     A stamp outside the bounds is replaced by one of them.

const (
	// stampSlack is how far two good clocks may disagree.
	stampSlack = time.Second
	// futureSlack is how far behind this machine's own clock may be.
	futureSlack = time.Minute
)

// headsToPresent is how many heads a reader must see for the last to have been made since it began: one may have been on its way.
const headsToPresent = 3

// flushPatience is how long a leader that goes on renewing its head gets to flush. No head tells its --flush-interval.
const flushPatience = 10 * time.Minute

// A HomeCheck fails unless the bucket, whose head has just been read, is still its cluster's home. See package reach.
type HomeCheck func(context.Context, *head.Head) error

// AwaitTime returns once the bucket has every write that was confirmed by that time. A leader
// shows that with its next flush or renewal, by a later entry or by its head. If none does, it is ErrNotRetained.
func (a *Archive) AwaitTime(ctx context.Context, at time.Time, home HomeCheck) error {
	return a.await(ctx, at, false, home)
}

// AwaitPresent is AwaitTime for the moment of the call. This machine's clock has no say, since
// one that is behind by less than a put takes looks right. It goes by the time in a head that was made since.
func (a *Archive) AwaitPresent(ctx context.Context, home HomeCheck) error {
	return a.await(ctx, a.opts.Now(), true, home)
}

func (a *Archive) await(ctx context.Context, at time.Time, present bool, home HomeCheck) error {
	ctx = WithRestoreRetries(ctx)
	moment := at.Format(time.RFC3339)
	var newest head.Head
	var heads int
	var still time.Duration // for which newest has stood
	for waited := time.Duration(0); ; waited, still = waited+restorePause, still+restorePause {
		asked := a.opts.Now()
		v, loss := a.CheckedHead(ctx)
		if err := explainHead(v, loss); err != nil && !errors.Is(err, head.RolledBack) {
			return err
		}
		if v.Counter > newest.Counter {
			// Stamps can be compared only with a time from their own clock.
			if heads++; present && (heads <= headsToPresent || v.Epoch != newest.Epoch || v.Written < newest.Written) {
				at = time.UnixMilli(v.Written)
			}
			if newest, still = v.Head, 0; present && heads <= headsToPresent {
				waited = 0
			}
		}
		last, err := v.Tip.Index, error(nil)
		if !present || heads >= headsToPresent && v.Counter == newest.Counter {
			if then := at.UnixMilli(); (then < v.Flushed || present && then == v.Flushed) && v.Flushed <= v.Written {
				return nil
			}
			if !present {
				last, err = a.lastEntryBy(ctx, v.Manifest, at)
			} else if endsWithOwnEntryAfter(&v.Head, at) {
				return nil
			}
		}
		switch {
		case errors.Is(err, ErrGone) && waited <= v.Lease: // the head has moved on
		case err != nil || last < v.Tip.Index:
			return err
		case loss != nil:
			return fmt.Errorf("%s is %w: %w", moment, ErrNotRetained, explainHead(v, loss))
		case !present && at.After(a.opts.Now().Add(stampSlack)):
			return fmt.Errorf("%s is %w: it is in the future", moment, ErrNotRetained)
		case !present && at.After(asked) && waited <= stampSlack: // writes may yet be confirmed by then
		case len(v.Voters) == 0:
			// Where the bucket is in doubt, a leader that runs there can still show it.
			if err := home(ctx, &v.Head); !errors.Is(err, ErrNotRetained) || v.Released || v.Holder == (head.Member{}) || waited > v.Lease {
				return err
			}
		case waited > v.Lease:
			if err := home(ctx, &v.Head); err != nil {
				return err
			}
			short := fmt.Errorf("%s is %w, which ends at revision %d: only the disks of %v may have later writes", moment, ErrNotRetained, v.Tip.Revision, v.Voters)
			switch {
			case still > v.Lease:
				return fmt.Errorf("%w. Start those nodes, or run `cairn recover` if they are gone", short)
			case waited > flushPatience:
				return fmt.Errorf("%w. Their leader runs, but has not flushed them in %v: see its log, its clock and its --flush-interval", short, flushPatience)
			case still == 0:
				a.opts.Logger.Info("waiting for the leader to flush", "revision", v.Tip.Revision)
			}
		}
		if err := a.opts.Sleep(ctx, restorePause); err != nil {
			return err
		}
	}
}

// endsWithOwnEntryAfter reports whether h's holder made its last entry after that time, which is by the same clock.
func endsWithOwnEntryAfter(h *head.Head, at time.Time) bool {
	made := h.Index.Wall
	if n := len(h.Chunks); n > 0 {
		made = h.Chunks[n-1].Wall
	}
	return h.Tip.Epoch == h.Epoch && at.UnixMilli() < made && made <= h.Written
}

// lastEntryBy returns the last entry that was made by that time. If history starts
// later, that is before the floor, or 0.
func (a *Archive) lastEntryBy(ctx context.Context, m head.Manifest, at time.Time) (entry.Index, error) {
	chunks, err := a.chunksAfter(ctx, m, m.Floor.Index)
	if err != nil {
		return 0, err
	}
	then := at.UnixMilli()
	bounds := stampBounds{future: max(then, a.opts.Now().UnixMilli()) + futureSlack.Milliseconds()}
	believed := trustedChunks(chunks, bounds.future)

	// The answer lies after the last believed chunk that ends by then, within the next one.
	next := sort.Search(len(believed), func(i int) bool { return chunks[believed[i]].Wall > then })
	last, from, to := m.Floor.Index, 0, len(chunks)
	if next > 0 {
		from = believed[next-1] + 1
		c := chunks[from-1]
		last, bounds.epoch = c.Last.Index, c.Last.Epoch
		if bounds.before, err = a.lastStamp(ctx, c); err != nil && !IsDamage(err) {
			return 0, err
		}
	} else if last > 0 && then < m.Snapshots[0].Wall && m.Snapshots[0].Wall <= bounds.future {
		return 0, nil
	}
	if next < len(believed) {
		to = believed[next] + 1
		if bounds.after, err = a.lastStamp(ctx, chunks[to-1]); err != nil && !IsDamage(err) {
			return 0, err
		}
	}

	passed, corrected := false, false
	for i := from; i < to && !passed; i++ {
		err := a.VisitChunk(ctx, chunks[i], func(r entry.Record) {
			if passed || r.Index <= last {
				return
			}
			wall := bounds.correct(r.Entry)
			passed, corrected = wall > then, corrected || wall != r.Wall
			if !passed {
				last = r.Index
			} else if r.JumpTo != 0 && last == m.Floor.Index {
				last = 0 // the floor is from another history, which went on until this one began
			}
		})
		if err != nil {
			return 0, err
		}
	}
	slack := stampSlack.Milliseconds()
	outOfPlace := func(c head.Chunk) bool {
		return c.Last.Index <= last && then+slack < c.Wall && c.Wall <= bounds.future || c.Last.Index > last && c.Wall < then-slack
	}
	if slices.ContainsFunc(chunks, outOfPlace) {
		if err := a.checkStampedOnce(ctx, chunks, at, last); err != nil {
			return 0, err
		}
		corrected = true
	}
	if corrected {
		a.opts.Logger.Warn("a leader's clock was wrong around that time, so the entries' times were worked out from those before and after")
	}
	// If the clock before such a step was the right one, every stamp since is too early, however well they agree.
	for i := 1; i < len(chunks) && chunks[i].After.Index < last; i++ {
		if before := chunks[i-1]; chunks[i].Wall+slack < before.Wall && before.Wall <= bounds.future {
			a.opts.Logger.Warn("the leaders' clocks went back before that time; if the later clock was behind, the result has writes from after that time",
				"revision", before.Last.Revision, "by", time.Duration(before.Wall-chunks[i].Wall)*time.Millisecond)
		}
	}
	return last, nil
}

// ErrAmbiguous says that clocks have run through a time twice. Nothing tells which of them was right.
var ErrAmbiguous = errors.New("lies at two places in the history, since a leader's clock was wrong")

// checkStampedOnce fails if a clock ran through that time anywhere but at the entry that was found. One that jumped over it did not.
func (a *Archive) checkStampedOnce(ctx context.Context, chunks []head.Chunk, at time.Time, found entry.Index) error {
	for i := 1; i < len(chunks); i++ {
		before, after := chunks[i-1], chunks[i]
		if before.Wall > at.UnixMilli() || after.Wall <= at.UnixMilli() || before.Last.Index <= found && found <= after.Last.Index {
			continue
		}
		from, err := a.lastStamp(ctx, before)
		to, toErr := a.lastStamp(ctx, after)
		if err = errors.Join(err, toErr); err != nil && !IsDamage(err) {
			return err
		}
		if err != nil || to.Wall-from.Wall <= to.Clock-from.Clock+stampSlack.Milliseconds() {
			near := chunks[sort.Search(len(chunks)-1, func(i int) bool { return chunks[i].Last.Index >= found })]
			return fmt.Errorf("%s %w: near revision %d, and near %d. Look at both with `cairn inspect`, and give --revision",
				at.Format(time.RFC3339), ErrAmbiguous, before.Last.Revision, near.Last.Revision)
		}
	}
	return nil
}

// trustedChunks returns the places of the longest series of chunks whose stamps
// never go back, and are no later than future.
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

// stampBounds are the believed stamps on either side of some entries. Either may be zero.
type stampBounds struct {
	before, after entry.Stamp
	epoch         entry.Epoch // of before
	future        int64
}

// correct returns when e was made.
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
	// Time may have passed uncounted before e's epoch. To take e for later than it
	// was leaves it out of a restore, which is the lesser mistake.
	return latest
}
