package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// The state of a time has every write that had committed by then, and none that took longer than timeResolution more.
// This file finds that state from what the history proves, and otherwise refuses. It has three sources.
//
//   - A stamp is believed if the leader's clock agreed with the object store's. If not, either may have been right,
//     and the entry was made somewhere between the two times. If they were not compared, the stamp says nothing.
//   - An entry's Clock says how long after an earlier entry, and before a later one, the entry was made
//     at least. That narrows down the times that are in doubt. See leastBetween.
//   - Later entries, or the head, say how long an entry took to commit. See entry.Timing.

const (
	// timeResolution lets a write that was in flight count, as a read at that time might have done.
	timeResolution = entry.SlowCommitMillis * time.Millisecond
	// clockTolerance is how far two clocks may differ that both agree with the store's.
	clockTolerance = 4 * time.Second
	// believedWithin is how many chunks away a believed stamp is looked for, if a doubtful one would do.
	believedWithin = 16
	// A lookup that would read more than this, as where many stamps are in doubt, reads only the chunks that are that near.
	lookupChunksMax  = 256
	lookupEntriesMax = 2 << 20
	// These stand for no bound, and leave room for arithmetic.
	longAgo, farAhead = math.MinInt64 / 4, math.MaxInt64 / 4
)

// ErrAmbiguous says that the history does not prove which revision was current at a time.
var ErrAmbiguous = errors.New("cannot be tied to one revision")

// A placing is where a time lies in the history: at an entry from earliest through latest.
type placing struct {
	earliest, latest entry.Position
	// index is the answer if refusal is nil. It is before the floor, or 0, if history starts later.
	index   entry.Index
	refusal error
	// open says that the history ends too soon after the time to be sure of having all that it will say of it.
	open bool
}

// lastEntryBy returns the last entry that may have committed by that time. It fails if that is ambiguous, and will stay so.
func (a *Archive) lastEntryBy(ctx context.Context, m head.Manifest, at time.Time) (entry.Index, error) {
	p, err := a.place(ctx, m, head.Commit{}, at)
	if err == nil && p.refusal != nil && p.open {
		return p.latest.Index, nil
	}
	return p.index, cmp.Or(err, p.refusal)
}

// awaitEntryAt returns the entry whose state is that of the time. A leader gets a lease to say when its last entry committed.
func (a *Archive) awaitEntryAt(ctx context.Context, v *head.Version, at time.Time) (entry.Index, error) {
	for waited := time.Duration(0); ; waited += restorePause {
		p, err := a.place(ctx, v.Manifest, v.LastCommit, at)
		if err != nil || p.refusal == nil || !p.open || v.Released || waited > v.Lease {
			return p.index, cmp.Or(err, p.refusal)
		}
		if err := a.opts.Sleep(ctx, restorePause); err != nil {
			return 0, err
		}
		if *v, err = a.ExistingHead(ctx); err != nil {
			return 0, err
		}
	}
}

// A timeline is the chunks of a history, for the lookup of one time.
type timeline struct {
	*Archive
	manifest head.Manifest
	chunks   []head.Chunk
	then     int64 // the time, in Unix milliseconds
	// setBack is how far the store's own clock has gone back. It was wrong by that much either before or since.
	setBack int64
	ends    map[int]entry.Stamp // of the chunks whose last entries have been read
	err     error               // the first failure of such a read
}

func (a *Archive) place(ctx context.Context, m head.Manifest, lastCommit head.Commit, at time.Time) (placing, error) {
	chunks, err := a.chunksAfter(ctx, m, m.Floor.Index)
	if err != nil {
		return placing{}, err
	}
	t := &timeline{Archive: a, manifest: m, chunks: chunks, then: at.UnixMilli(), ends: map[int]entry.Stamp{}}
	if len(chunks) == 0 {
		return t.placeAtFloor(), nil
	}
	t.findSetBack(ctx)

	middle := sort.Search(len(chunks), func(i int) bool { return byStore(t.end(ctx, i)) > t.then })
	from, to, outer := t.around(ctx, middle)
	first, last := from, to // of those that are read
	if to-from >= lookupChunksMax || chunks[to].Last.Index-chunks[from].After.Index > lookupEntriesMax {
		first, last = max(from, middle-believedWithin), min(to, middle+believedWithin)
	}
	entries, err := t.date(ctx, first, last)
	if err != nil {
		return placing{}, err
	}
	p, doubted := t.decide(entries, lastCommit, outer)
	p.open = to == len(chunks)-1 && byStore(t.end(ctx, to)) <= t.deadline()
	if p.refusal != nil {
		err = t.explain(ctx, &p, doubted)
	}
	return p, cmp.Or(t.err, err)
}

// deadline returns the time by which a write must have committed to count.
func (t *timeline) deadline() int64 { return t.then + timeResolution.Milliseconds() }

// around returns the first and the last chunk that bear on the time, and a refusal that goes by their ends alone.
// Any chunk would do to start from, since only the stamps at which the two walks end are relied on.
func (t *timeline) around(ctx context.Context, middle int) (from, to int, outer placing) {
	from = t.walk(ctx, middle-1, -1, func(s interval) bool { return s.to <= t.then })
	to = min(t.walk(ctx, middle, 1, func(s interval) bool { return s.from > t.deadline() }), len(t.chunks)-1)
	outer = placing{earliest: cmp.Or(t.manifest.Floor, entry.Origin), latest: t.chunks[to].Last, refusal: ErrAmbiguous}
	if from < 0 {
		return 0, to, outer
	}
	// What was known to be committed there may lie further back.
	if committed := t.end(ctx, from).Committed; committed > 0 {
		if from = sort.Search(from, func(i int) bool { return t.chunks[i].Last.Index >= committed }); from > 0 {
			outer.earliest = t.chunks[from].After
		}
	}
	return from, to, outer
}

// placeAtFloor is for a history that has no entry after its floor. A snapshot keeps no Timing.
func (t *timeline) placeAtFloor() placing {
	floor := t.manifest.Floor
	if floor.Index == 0 || t.then < t.manifest.Snapshots[0].Wall {
		return placing{}
	}
	return placing{earliest: floor, latest: floor, open: true, refusal: fmt.Errorf("%s %w: the history has only revision %d, with no checked time. Give --revision",
		time.UnixMilli(t.then).UTC().Format(time.RFC3339Nano), ErrAmbiguous, floor.Revision)}
}

// end returns the stamp of a chunk's last entry. If that cannot be read, it is one that says nothing.
func (t *timeline) end(ctx context.Context, i int) entry.Stamp {
	stamp, known := t.ends[i]
	if known || t.err != nil {
		return stamp
	}
	stamp, err := t.lastStamp(ctx, t.chunks[i])
	if IsDamage(err) {
		stamp = entry.Stamp{Wall: t.chunks[i].Wall}
	} else {
		t.err = err
	}
	t.ends[i] = stamp
	return stamp
}

func byLeader(s entry.Stamp) int64 { return s.Wall }
func byStore(s entry.Stamp) int64  { return s.Wall + s.Skew.Milliseconds() }
func believed(s entry.Stamp) bool  { return s.Skew == entry.Skew{Known: true} }

// An interval has the time at which an entry was made, in Unix milliseconds.
type interval struct{ from, to int64 }

func (t *timeline) intervalOf(s entry.Stamp) interval {
	if !s.Skew.Known {
		return interval{longAgo, farAhead}
	}
	return interval{min(byLeader(s), byStore(s)) - t.setBack, max(byLeader(s), byStore(s)) + t.setBack}
}

// walk goes from a chunk in one direction, by growing steps, to one whose end will do. If there is none, it returns a place beyond the chunks.
func (t *timeline) walk(ctx context.Context, start, direction int, willDo func(interval) bool) int {
	found := -1
	for i := range t.strides(start, direction) {
		if found >= 0 && (i-start)*direction > believedWithin {
			break
		}
		if s := t.end(ctx, i); willDo(t.intervalOf(s)) && believed(s) {
			return i
		} else if willDo(t.intervalOf(s)) && found < 0 {
			found = i
		}
	}
	if found < 0 {
		return start + direction*len(t.chunks)
	}
	return found
}

// strides yields the places of chunks ever further from start, and ends with the outermost.
func (t *timeline) strides(start, direction int) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		last := len(t.chunks) - 1
		for i, step := start, 1; 0 <= i && i <= last && yield(i); step *= 2 {
			next := min(max(i+direction*step, 0), last)
			if next == i {
				return
			}
			i = next
		}
	}
}

// findSetBack looks for believed stamps that contradict each other, as when a node and its store share a clock that is set back.
func (t *timeline) findSetBack(ctx context.Context) {
	nearest := func(start, direction int) (entry.Stamp, bool) {
		for i := range t.strides(start, direction) {
			if s := t.end(ctx, i); believed(s) {
				return s, true
			}
		}
		return entry.Stamp{}, false
	}
	for i := 1; i < len(t.chunks); i++ {
		if t.chunks[i-1].Wall-t.chunks[i].Wall <= clockTolerance.Milliseconds() {
			continue
		}
		before, hasBefore := nearest(i-1, -1)
		after, hasAfter := nearest(i, 1)
		if lost := after.Clock - before.Clock - (after.Wall - before.Wall); hasBefore && hasAfter && lost > clockTolerance.Milliseconds() {
			t.setBack += lost
		}
	}
}

// A dated is an entry without its body.
type dated struct {
	entry.Position
	entry.Stamp
	made  interval
	jumps bool
}

// date returns the entries of those chunks, after the floor if they begin there.
func (t *timeline) date(ctx context.Context, from, to int) ([]dated, error) {
	var entries []dated
	floor := t.manifest.Floor
	for _, c := range t.chunks[from : to+1] {
		err := t.VisitChunk(ctx, c, func(r entry.Record) {
			if r.Index > floor.Index {
				entries = append(entries, dated{r.Position, r.Stamp, t.intervalOf(r.Stamp), r.JumpTo != 0})
			}
		})
		// What follows the time only tells more about it, so the lookup can do without.
		if n := len(entries); IsDamage(err) && n > 0 && entries[n-1].made.from > t.then {
			break
		} else if err != nil {
			return nil, err
		}
	}
	if first := entries[0]; from == 0 && floor.Index > 0 {
		// A snapshot keeps no Timing, but one leader's next entry speaks for its clock.
		stamp := entry.Stamp{Wall: t.manifest.Snapshots[0].Wall, Clock: first.Clock}
		if first.Epoch == floor.Epoch {
			stamp.Skew = first.Skew
		}
		entries = slices.Insert(entries, 0, dated{Position: floor, Stamp: stamp, made: t.intervalOf(stamp)})
	}
	for i := 1; i < len(entries); i++ {
		if e, before := &entries[i], &entries[i-1]; !believed(e.Stamp) {
			e.made.from = max(e.made.from, before.made.from+leastBetween(before, e))
		}
	}
	for i := len(entries) - 2; i >= 0; i-- {
		if e, after := &entries[i], &entries[i+1]; !believed(e.Stamp) {
			e.made.to = min(e.made.to, after.made.to-leastBetween(e, after))
		}
	}
	return entries, nil
}

// leastBetween returns how many milliseconds passed at least from one entry to the next.
// A Clock outruns real time only as its leader makes up for a stall of the followers, which that leader's stamps show.
func leastBetween(e, next *dated) int64 {
	if stamped := next.Wall - e.Wall; e.Epoch == next.Epoch && stamped >= 0 {
		return min(next.Clock-e.Clock, stamped)
	}
	return next.Clock - e.Clock
}

// decide narrows outer down by the entries. With a refusal it returns those that are in doubt.
func (t *timeline) decide(entries []dated, last head.Commit, outer placing) (p placing, doubted []dated) {
	sure, late := t.bounds(entries, last)
	if p, doubted = outer, entries[sure+1:late]; sure >= 0 {
		p.earliest = entries[sure].Position
	}
	if 0 < late && late < len(entries) {
		p.latest = entries[late-1].Position
	} else if late == 0 && entries[0].Index <= p.earliest.Index+1 {
		p.latest = p.earliest
	}
	if proven := sure >= 0 || t.manifest.Floor.Index == 0; proven && p.earliest.Revision == p.latest.Revision {
		// There is no revision to choose. The stamps say which of the entries that change no key count.
		p.index, p.refusal = p.earliest.Index, nil
		for _, e := range doubted {
			if min(e.made.to, e.Wall) <= t.then {
				p.index = e.Index
			}
		}
	}
	return p, doubted
}

// bounds returns the place of the last entry that had committed within the resolution, or -1, and that of the first that had not by the time.
func (t *timeline) bounds(entries []dated, last head.Commit) (sure, late int) {
	first, deadline := entries[0].Index, t.deadline()
	if late = slices.IndexFunc(entries, func(e dated) bool { return e.made.from > t.then }); late < 0 {
		late = len(entries)
	}
	sure = -1
	for _, witness := range entries {
		if witness.Committed < first {
			continue
		}
		i, took := int(witness.Committed-first), int64(witness.Took)
		if min(entries[i].made.to+took, witness.made.to) <= deadline {
			sure = max(sure, i)
		}
		// Only a later entry of its own leader shows that no successor had committed it sooner.
		switch {
		case entries[i].Epoch != witness.Epoch:
		case entries[i].made.from+took-int64(witness.Spread) > t.then:
			late = min(late, max(i-int(witness.Before), 0))
		case entries[i].made.from+took > t.then:
			late = min(late, i)
		case witness.made.from > t.then:
			late = min(late, i+1)
		}
	}
	if i := slices.IndexFunc(entries, func(e dated) bool { return e.Position == last.At }); i >= 0 && entries[i].made.to+int64(last.Took) <= deadline {
		sure = max(sure, i)
	}
	return min(sure, late-1), late
}

// explain completes a refusal. It withdraws one for a time that seems to lie before the history, which is refused as such, or at its start.
func (t *timeline) explain(ctx context.Context, p *placing, doubted []dated) error {
	guess, next, err := t.lastBy(ctx, byLeader)
	if err != nil {
		return err
	}
	if floor := t.manifest.Floor; floor.Index > 0 && p.earliest.Index <= floor.Index && guess.Index <= floor.Index {
		// A floor that a jump follows is from another history, which went on until this one began.
		if t.then < t.manifest.Snapshots[0].Wall || next.jumps {
			p.refusal = nil
			return nil
		}
	}
	if floor := t.manifest.Floor.Index; floor > 0 && guess.jumps && guess.Index == floor+1 && guess.Revision == p.latest.Revision {
		p.index, p.refusal = guess.Index, nil // the cluster has had no other state
		return nil
	}
	why := "nothing shows when the writes between them committed, as when a leader stalls or dies"
	skewed := slices.IndexFunc(doubted, func(e dated) bool { return e.Skew.Seconds != 0 })
	switch {
	case skewed >= 0:
		other, _, err := t.lastBy(ctx, byStore)
		if err != nil {
			return err
		}
		why = fmt.Sprintf("a leader's clock and the object store's differed by up to %v, and by the store's it was about revision %d",
			(time.Duration(doubted[skewed].Skew.Seconds) * time.Second).Abs(), other.Revision)
	case t.setBack > 0:
		why = fmt.Sprintf("the clocks of the leader and the object store have been set back by %v", time.Duration(t.setBack)*time.Millisecond)
	case slices.ContainsFunc(doubted, func(e dated) bool { return !e.Skew.Known && e.Index > 0 }):
		why = "that history has no checked times, as when its leader could not read the object store's clock, or an earlier release, a recovery or an import wrote it (etcd records no times)"
	}
	p.refusal = fmt.Errorf("%s %w: it lies between revisions %d and %d, and %s. The leaders' stamps suggest revision %d. Look with `cairn inspect`, and give --revision",
		time.UnixMilli(t.then).UTC().Format(time.RFC3339Nano), ErrAmbiguous, p.earliest.Revision, p.latest.Revision, why, min(max(guess.Revision, p.earliest.Revision), p.latest.Revision))
	return nil
}

// lastBy returns an entry at which a clock passed the time, and the next one. It proves nothing, since a wrong clock may have passed it twice.
func (t *timeline) lastBy(ctx context.Context, clock func(entry.Stamp) int64) (last, next dated, err error) {
	i := sort.Search(len(t.chunks)-1, func(i int) bool { return clock(t.end(ctx, i)) > t.then })
	last.Position = t.chunks[i].After
	err = t.VisitChunk(ctx, t.chunks[i], func(r entry.Record) {
		e := dated{Position: r.Position, Stamp: r.Stamp, jumps: r.JumpTo != 0}
		if next.Index == 0 && (clock(r.Stamp) <= t.then || r.Index <= t.manifest.Floor.Index) {
			last = e
		} else if next.Index == 0 {
			next = e
		}
	})
	return last, next, err
}
