package chunk

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Query says which records a reader wants, and which of their values. It gets each such record
// with all its changes, but the long values of other keys may not be loaded.
type Query struct {
	From, Through int64 // revisions
	// Keys, unless it is nil, has the keys whose values are wanted.
	Keys Ranges
	// Picks, unless it is nil, has the only revisions that are wanted, each with its own keys.
	Picks []Pick
	// Bulk says that few requests matter more than quick answers to them, as they always do without Picks.
	Bulk bool
	// Deferred says that the reader needs only some of those values, and will ask [Decoder.Unpack] for each.
	Deferred bool
}

// A Pick is a revision, and some keys whose values are wanted of it. The zero KeyRange has all keys.
type Pick struct {
	Revision int64
	Keys     entry.KeyRange
}

// Picking returns the query for some picks, which it sorts. Those of one revision must be equal or not overlap.
func Picking(picks ...Pick) Query {
	if len(picks) == 0 {
		return Query{From: 1, Picks: []Pick{}}
	}
	slices.SortFunc(picks, comparePicks)
	picks = slices.CompactFunc(picks, func(a, b Pick) bool { return comparePicks(a, b) == 0 })
	return Query{From: picks[0].Revision, Through: picks[len(picks)-1].Revision, Picks: picks}
}

func comparePicks(a, b Pick) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), bytes.Compare(a.Keys.Start, b.Keys.Start))
}

// Within returns what q wants of the revisions from from through through.
func (q Query) Within(from, through int64) Query {
	q.From, q.Through = max(q.From, from), min(q.Through, through)
	if q.Picks != nil {
		q.Picks = q.Picks[sort.Search(len(q.Picks), func(i int) bool { return q.Picks[i].Revision >= q.From }):]
		q.Picks = q.Picks[:sort.Search(len(q.Picks), func(i int) bool { return q.Picks[i].Revision > q.Through })]
		if n := len(q.Picks); n > 0 {
			q.From, q.Through = q.Picks[0].Revision, q.Picks[n-1].Revision
		} else {
			q.Through = min(q.Through, q.From-1)
		}
	}
	return q
}

// Empty reports whether q wants no revision.
func (q Query) Empty() bool { return q.From > q.Through }

// Narrow reports whether q leaves out any key, or any revision between its first and its last.
func (q Query) Narrow() bool { return q.Keys != nil || q.Picks != nil }

// wantsValue is for a query that is Within one revision.
func (q *Query) wantsValue(key []byte) bool {
	if q.Picks == nil {
		return q.Keys.Contains(key)
	}
	next := sort.Search(len(q.Picks), func(i int) bool { return bytes.Compare(q.Picks[i].Keys.Start, key) > 0 })
	return next > 0 && q.Picks[next-1].Keys.Contains(key)
}

// Ranges are in order, and do not touch. Nil stands for all keys.
type Ranges []entry.KeyRange

// Union returns the keys of some ranges, whose memory it takes over.
func Union(ranges []entry.KeyRange) Ranges {
	slices.SortFunc(ranges, func(a, b entry.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	union := Ranges{}
	for _, r := range ranges {
		switch n := len(union); {
		case isEmpty(r):
		case n == 0 || union[n-1].End != nil && bytes.Compare(union[n-1].End, r.Start) < 0:
			union = append(union, r)
		case !endsBy(r, union[n-1].End):
			union[n-1].End = r.End
		}
	}
	return union
}

// endsBy reports whether r ends no later than at end, of which nil is the latest.
func endsBy(r entry.KeyRange, end []byte) bool {
	return end == nil || r.End != nil && bytes.Compare(r.End, end) <= 0
}

// last returns the last range that starts no later than key, or nil.
func (s Ranges) last(key []byte) *entry.KeyRange {
	if next := sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Start, key) > 0 }); next > 0 {
		return &s[next-1]
	}
	return nil
}

// Contains reports whether s has key.
func (s Ranges) Contains(key []byte) bool {
	r := s.last(key)
	return s == nil || r != nil && r.Contains(key)
}

// Covers reports whether s has all of r.
func (s Ranges) Covers(r entry.KeyRange) bool {
	outer := s.last(r.Start)
	return s == nil || isEmpty(r) || outer != nil && endsBy(r, outer.End)
}

func isEmpty(r entry.KeyRange) bool { return r.End != nil && bytes.Compare(r.End, r.Start) <= 0 }
