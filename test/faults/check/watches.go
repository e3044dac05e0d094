package check

import (
	"sort"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// watchesAreExact requires each delivery to be all the changes in its range
// between the last delivery and the revision that it reaches. So none is
// missing, repeated, early, out of order, or parted from its transaction. That
// a watch goes on to the end is for the recorder to wait for.
func watchesAreExact(r *run) {
	eventsIn := map[record.Range][]record.Event{}
	for _, w := range r.Watches {
		if eventsIn[w.Range] == nil {
			eventsIn[w.Range] = r.events(w.Range)
		}
		r.followWatch(w, eventsIn[w.Range])
	}
}

func (r *run) events(keys record.Range) []record.Event {
	events := []record.Event{}
	for _, commit := range r.history {
		for _, kv := range commit.Changes {
			if keys.Contains(kv.Key) {
				events = append(events, record.Event{Revision: commit.Revision, KV: kv.Digest(), Previous: r.get(kv.Key, commit.Revision-1).Digest()})
			}
		}
	}
	return events
}

func (r *run) followWatch(w *record.Watch, owed []record.Event) {
	owed = owed[sort.Search(len(owed), func(i int) bool { return owed[i].Revision >= w.Start }):]
	var reached int64
	for _, d := range w.Deliveries {
		for _, got := range d.Events {
			if len(owed) == 0 || !r.sameEvent(w, got, owed[0], d.At) {
				r.violation("%v got %+v at %v, when it was owed %+v", w, got, d.At, owed[:min(1, len(owed))])
				return
			}
			owed = owed[1:]
		}
		switch through := d.Reach(); {
		case d.Compacted != 0:
		case len(owed) > 0 && owed[0].Revision <= through:
			r.violation("%v was brought to revision %d at %v without %+v", w, through, d.At, owed[0])
			return
		case through > r.last() || through < reached:
			r.violation("%v went from revision %d to %d at %v, in a history of %d", w, reached, through, d.At, r.last())
			return
		default:
			reached = through
		}
	}
}

func (r *run) sameEvent(w *record.Watch, got, want record.Event, at record.Time) bool {
	// As in etcd, what an event replaced may be compacted before the event is.
	if !w.Previous || got.Previous == 0 && want.Previous != 0 && r.mayBeCompacted(at) >= got.Revision {
		want.Previous = 0
	}
	return got == want
}

// mayBeCompacted returns the highest compaction that could have applied by a time.
func (r *run) mayBeCompacted(t record.Time) (revision int64) {
	for _, op := range r.compactions {
		if op.MayHaveApplied() && op.Call < t {
			revision = max(revision, op.At)
		}
	}
	return revision
}

// mustBeCompacted returns the highest compaction that was confirmed before a time.
func (r *run) mustBeCompacted(t record.Time) (revision int64) {
	for _, op := range r.compactions {
		if op.Outcome == record.Confirmed && op.Return < t {
			revision = max(revision, op.At)
		}
	}
	return revision
}

// compactionIsExplicit requires the compaction error for what was compacted,
// and for nothing else.
func compactionIsExplicit(r *run) {
	for _, op := range r.Ops {
		switch {
		case op.Kind != record.Get:
		case op.Outcome == record.Compacted && (op.At == 0 || op.At >= r.mayBeCompacted(op.Return)):
			r.violation("nobody had compacted the revision of %v", op)
		case op.Outcome == record.Confirmed && !op.Stale && op.At != 0 && op.At < r.mustBeCompacted(op.Call):
			r.violation("revision %d was compacted before %v", r.mustBeCompacted(op.Call), op)
		}
	}
	for _, w := range r.Watches {
		if w.Doomed && (len(w.Deliveries) == 0 || w.Deliveries[0].Compacted == 0) {
			r.violation("%v began at a compacted revision, and was not refused", w)
		}
		next := w.Start
		for _, d := range w.Deliveries {
			if d.Compacted != 0 && (d.Compacted <= next || d.Compacted > r.mayBeCompacted(d.At)) {
				r.violation("%v was owed revision %d at %v, and was told of a compaction at %d; the highest asked for was %d",
					w, next, d.At, d.Compacted, r.mayBeCompacted(d.At))
			}
			next = max(next, d.Reach()+1)
		}
	}
}
