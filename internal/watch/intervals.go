package watch

import (
	"bytes"
	"math/rand/v2"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// An interval is a key range with everyone in a group who watches it. It may be a
// node of that group's interval tree: a treap in order of range, in which each
// node knows how far its subtree reaches. A nil *interval is the empty tree.
type interval struct {
	entry.KeyRange
	reach       []byte // the greatest End in this subtree; nil is unbounded
	left, right *interval
	priority    uint64
	members     []*member
	sole        [1]*member // is where members begins, since most have no more
}

// find returns the tree's node for r, or nil.
func (t *interval) find(r entry.KeyRange) *interval {
	for t != nil {
		switch order := compareRanges(r, t.KeyRange); {
		case order < 0:
			t = t.left
		case order > 0:
			t = t.right
		default:
			return t
		}
	}
	return nil
}

func newInterval(r entry.KeyRange) *interval {
	in := &interval{KeyRange: r, reach: r.End, priority: rand.Uint64()}
	in.members = in.sole[:0]
	return in
}

// insert returns the tree with n, whose range it must not have yet.
func (t *interval) insert(n *interval) *interval {
	switch {
	case t == nil:
		return n
	case n.priority > t.priority:
		n.left, n.right = t.split(n.KeyRange)
		return n.measure()
	case compareRanges(n.KeyRange, t.KeyRange) < 0:
		t.left = t.left.insert(n)
	default:
		t.right = t.right.insert(n)
	}
	t.reach = furthest(t.reach, n.End)
	return t
}

// remove returns the tree without its node n.
func (t *interval) remove(n *interval) *interval {
	switch {
	case t == n:
		return t.left.merge(t.right)
	case compareRanges(n.KeyRange, t.KeyRange) < 0:
		t.left = t.left.remove(n)
	default:
		t.right = t.right.remove(n)
	}
	return t.measure()
}

// containing appends the nodes whose ranges contain key.
func (t *interval) containing(key []byte, found []*interval) []*interval {
	for t != nil && before(key, t.reach) {
		found = t.left.containing(key, found)
		if bytes.Compare(key, t.Start) < 0 {
			break
		}
		if before(key, t.End) {
			found = append(found, t)
		}
		t = t.right
	}
	return found
}

// overlapping appends the nodes whose ranges contain any of some changes, which are
// given by their indexes, in the order of their keys.
func (t *interval) overlapping(changes []entry.KeyValue, byKey []int, found []overlap) []overlap {
	countBefore := func(end []byte) int {
		return sort.Search(len(byKey), func(i int) bool { return !before(changes[byKey[i]].Key, end) })
	}
	for ; t != nil && len(byKey) > 0 && before(changes[byKey[0]].Key, t.reach); t = t.right {
		found = t.left.overlapping(changes, byKey, found)
		if len(t.Start) > 0 {
			byKey = byKey[countBefore(t.Start):]
		}
		if n := countBefore(t.End); n > 0 {
			found = append(found, overlap{t, byKey[:n]})
		}
	}
	return found
}

func (t *interval) split(at entry.KeyRange) (low, high *interval) {
	if t == nil {
		return nil, nil
	}
	if compareRanges(t.KeyRange, at) < 0 {
		t.right, high = t.right.split(at)
		return t.measure(), high
	}
	low, t.left = t.left.split(at)
	return low, t.measure()
}

func (t *interval) merge(high *interval) *interval {
	switch {
	case t == nil:
		return high
	case high == nil:
		return t
	case t.priority > high.priority:
		t.right = t.right.merge(high)
		return t.measure()
	}
	high.left = t.merge(high.left)
	return high.measure()
}

// measure brings t's reach up to date with its children, and returns t.
func (t *interval) measure() *interval {
	t.reach = t.End
	for _, child := range [...]*interval{t.left, t.right} {
		if child != nil {
			t.reach = furthest(t.reach, child.reach)
		}
	}
	return t
}

// compareRanges is a total order in which Start comes first.
func compareRanges(a, b entry.KeyRange) int {
	if order := bytes.Compare(a.Start, b.Start); order != 0 {
		return order
	}
	return bytes.Compare(a.End, b.End)
}

func before(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

func furthest(a, b []byte) []byte {
	if a == nil || !before(a, b) {
		return a
	}
	return b
}
