package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// answersMatchTheHistory requires each transaction's compares and reads, all of
// them, to be true of the one revision that its answer names.
func answersMatchTheHistory(r *run) {
	for _, op := range r.Ops {
		if op.Revision > r.last() {
			r.violation("the history ends at %d, before %v", r.last(), op)
			continue
		}
		if op.Outcome != record.Confirmed || op.Resolved || len(op.Then) == 0 {
			continue
		}
		saw := cmp.Or(op.At, op.Revision)
		if op.Wrote() {
			saw--
		}
		want := r.evaluate(op, saw)
		if saw > op.Revision || op.Succeeded != want.succeeded || !slices.EqualFunc(op.Results, want.results, sameResult) {
			r.violation("at revision %d the answer is %v, %+v, unlike that to %v", saw, want.succeeded, firstDifference(want.results, op.Results), op)
		}
	}
}

func sameResult(a, b record.Result) bool { return a.Count == b.Count && slices.Equal(a.KVs, b.KVs) }

// firstDifference cuts what was wanted down to the key where what was got departs from it.
func firstDifference(want, got []record.Result) record.Result {
	for i, w := range want[:min(len(want), len(got))] {
		for j, kv := range w.KVs {
			if j >= len(got[i].KVs) || kv != got[i].KVs[j] {
				return record.Result{KVs: w.KVs[j : j+1], Count: w.Count}
			}
		}
		if !sameResult(w, got[i]) {
			return record.Result{Count: w.Count}
		}
	}
	return record.Result{}
}

// orderRespectsRealTime is the other half of linearizability: once any client
// has seen a revision, later reads are of it or a newer one, and later writes
// come after it.
func orderRespectsRealTime(r *run) {
	for _, op := range r.Ops {
		floor := r.seen.before(op.Call)
		switch {
		case op.Stale:
		case op.Outcome == record.Confirmed && len(op.Then) > 0 && op.Revision < floor.revision:
			r.violation("revision %d was seen at %v, before the stale %v", floor.revision, floor.at, op)
		case op.Outcome == record.Future && op.At <= floor.revision:
			r.violation("revision %d was seen at %v, yet was the future to %v", floor.revision, floor.at, op)
		}
	}
	for _, commit := range r.history {
		if op := r.causes[commit.Revision]; op != nil && r.seen.first(commit.Revision) < op.Call {
			r.violation("revision %d was seen at %v, before it was made by %v", commit.Revision, r.seen.first(commit.Revision), op)
		}
	}
}

// A sighting says that some client knew of a revision by some time.
type sighting struct {
	at       record.Time
	revision int64
}

// sightings grow in both time and revision.
type sightings []sighting

func newSightings(rec record.Record) sightings {
	var all []sighting
	for _, op := range rec.Ops {
		all = append(all, sighting{op.Return, op.Revision})
	}
	for _, w := range rec.Watches {
		for _, d := range w.Deliveries {
			all = append(all, sighting{d.At, d.Reach()})
		}
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	s := sightings{{at: -1, revision: 1}}
	for _, next := range all {
		if next.revision > s[len(s)-1].revision {
			s = append(s, next)
		}
	}
	return s
}

// before returns the sighting of the newest revision known before a time.
func (s sightings) before(t record.Time) sighting {
	return s[sort.Search(len(s), func(i int) bool { return s[i].at >= t })-1]
}

// first returns when a revision was first known to exist.
func (s sightings) first(revision int64) record.Time {
	if i := sort.Search(len(s), func(i int) bool { return s[i].revision >= revision }); i < len(s) {
		return s[i].at
	}
	return record.Forever
}
