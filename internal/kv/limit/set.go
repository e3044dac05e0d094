package limit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Set is the limits, each at a place from 0 on. It is immutable, and nil if there are none.
type Set struct {
	limits   []Limit // the prefixes in order, and then the users
	shared   string  // what all prefixes begin with
	prefixes []prefix
	users    map[string]int
	due      int64
	reserves int
}

// A prefix is all that a write needs of most limits. A hundred of these stay in the cache, and the limits would not.
type prefix struct {
	head   uint64 // see headOf
	outer  int32  // the place of the longest other prefix that this begins with, or -1
	length int16  // beyond the shared part
	// hasSizes is its limit's. isCounted says that no key is Uncounted.
	hasSizes, isCounted bool
}

const headBytes = 8

// headOf returns the first bytes of what follows the shared part. Where two heads differ, they have the order of their keys.
func headOf[T string | []byte](rest T) uint64 {
	var head [headBytes]byte
	copy(head[:], rest)
	return binary.BigEndian.Uint64(head[:])
}

func bySubject(l Limit, s Subject) int {
	if l.IsUser == s.IsUser {
		return strings.Compare(l.Name, s.Name)
	} else if l.IsUser {
		return 1
	}
	return -1
}

func newSet(limits []Limit) *Set {
	s := &Set{limits: limits, users: map[string]int{}}
	for i := range limits {
		l := &limits[i]
		if due := l.due(); due != 0 {
			s.due = min(cmp.Or(s.due, due), due)
		}
		if l.IsUser {
			s.users[l.Name] = i
			continue
		}
		if l.Bounds[Reserve].Amount != 0 {
			s.reserves++
		}
		if i == 0 {
			s.shared = l.Name
		}
		for !strings.HasPrefix(l.Name, s.shared) {
			s.shared = s.shared[:len(s.shared)-1]
		}
		outer := int32(i - 1)
		for outer >= 0 && !strings.HasPrefix(l.Name, limits[outer].Name) {
			outer = s.prefixes[outer].outer
		}
		s.prefixes = append(s.prefixes, prefix{outer: outer, hasSizes: l.hasSizes(), isCounted: l.Uncounted == ""})
	}
	for i := range s.prefixes {
		rest := limits[i].Name[len(s.shared):]
		s.prefixes[i].head, s.prefixes[i].length = headOf(rest), int16(len(rest))
	}
	return s
}

// All returns the limits by their places. They must not be modified.
func (s *Set) All() []Limit {
	if s == nil {
		return nil
	}
	return s.limits
}

// Find returns the place of a subject's limit.
func (s *Set) Find(subject Subject) (place int, found bool) {
	if s != nil && subject.IsUser {
		place, found = s.users[subject.Name]
		return place, found
	}
	return slices.BinarySearchFunc(s.All(), subject, bySubject)
}

// Named returns the bound that r names, if that still exists.
func (s *Set) Named(r Ref) (_ *Limit, _ Measure, found bool) {
	for i := range s.All() {
		for m := range Writes {
			if l := &s.limits[i]; !l.IsUser && l.Bounds[m].Amount != 0 && l.Ref(m) == r {
				return l, m, true
			}
		}
	}
	return nil, 0, false
}

// Covering yields the places of the prefixes that key begins with, the longest first.
func (s *Set) Covering(key []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := s.innermost(key); i >= 0 && yield(i); i = int(s.prefixes[i].outer) {
		}
	}
}

// Reserves returns how many prefixes have a reserve.
func (s *Set) Reserves() int { return s.reserves }

// InnermostReserve returns the place of key's longest prefix that has a reserve, or -1.
func (s *Set) InnermostReserve(key []byte) int {
	for place := range s.Covering(key) {
		if s.limits[place].Bounds[Reserve].Amount != 0 {
			return place
		}
	}
	return -1
}

func (s *Set) innermost(key []byte) int {
	if s == nil || !begins(key, s.shared) {
		return -1
	}
	rest := key[len(s.shared):]
	head := headOf(rest)
	i := sort.Search(len(s.prefixes), func(i int) bool {
		its := s.prefixes[i].head
		return its > head || its == head && s.limits[i].Name > string(key)
	}) - 1
	for ; i >= 0; i = int(s.prefixes[i].outer) {
		p := &s.prefixes[i]
		if n := int(p.length); n <= headBytes && n <= len(rest) && (p.head^head)>>(8*(headBytes-n)) == 0 || n > headBytes && begins(key, s.limits[i].Name) {
			break
		}
	}
	return i
}

func begins(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// Holds reports whether a range that starts under l's prefix ends there too. The end is etcd's range_end.
func (l *Limit) Holds(end []byte) bool {
	if len(end) == 0 || begins(end, l.Name) && string(end) != "\x00" {
		return true
	}
	return string(end) == cmp.Or(string(l.keys().End), "\x00")
}

func (l *Limit) keys() entry.KeyRange { return entry.PrefixRange([]byte(l.Name)) }

// Keyspace is the keys that limits count.
type Keyspace interface {
	Ascend(entry.KeyRange, func(*entry.KeyValue) bool) error
}

// The ways in which a change can fail.
var (
	ErrNoLimit   = errors.New("there is no such limit")
	ErrOutlasted = errors.New("a temporary limit would replace one that ends later")
	ErrTooMany   = errors.New("too many prefixes and users have limits")
)

// Decide returns what a valid change makes of its subject's limit, at a Unix time in milliseconds.
func (s *Set) Decide(c *Change, keys Keyspace, now int64) (Limit, error) {
	before := Limit{Subject: c.Subject}
	i, found := s.Find(c.Subject)
	if found {
		before = s.limits[i]
	}
	l := before
	c.applyTo(&l, now)
	switch {
	case l == before && c.OnlyRemoves():
		return l, ErrNoLimit
	case c.isOutlastedBy(&before, now):
		return l, ErrOutlasted
	case !found && len(s.All()) >= SubjectsMax:
		return l, ErrTooMany
	case !l.hasSizes():
		l.Uncounted = ""
	case !before.hasSizes():
		l.countFrom([]byte(l.Name), keys)
	}
	return l, nil
}

// stepKeys are counted by one entry, in about a tenth of a millisecond.
const stepKeys = 4096

func (l *Limit) countFrom(start []byte, keys Keyspace) {
	left := stepKeys
	l.Uncounted = ""
	_ = keys.Ascend(entry.KeyRange{Start: start, End: l.keys().End}, func(kv *entry.KeyValue) bool { // which cannot fail for the present
		if left--; left < 0 {
			l.Uncounted = string(kv.Key)
		}
		return left >= 0
	})
}

// Always is the time from which counting is due. No bound ends so early.
const Always = 1

// due is NextDue for one limit.
func (l *Limit) due() (at int64) {
	if l.Uncounted != "" {
		return Always
	}
	for _, b := range l.Bounds {
		if b.Until != 0 {
			at = min(cmp.Or(at, b.Until), b.Until)
		}
	}
	return at
}

// NextDue returns the time from which Due has something, or 0 if it never will.
func (s *Set) NextDue() int64 {
	if s == nil {
		return 0
	}
	return s.due
}

// Due returns a limit that time has changed: it has been counted a step further, or some bound has ended.
func (s *Set) Due(keys Keyspace, now int64) (_ Limit, found bool) {
	if s.NextDue() == 0 || now < s.due {
		return Limit{}, false
	}
	l := s.limits[slices.IndexFunc(s.limits, func(l Limit) bool { return l.due() == s.due })]
	for m, b := range l.Bounds {
		if b.Until != 0 && b.Until <= now {
			l.Bounds[m] = Bound{Amount: b.Then}
		}
	}
	if !l.hasSizes() {
		l.Uncounted = ""
	} else if l.Uncounted != "" {
		l.countFrom([]byte(l.Uncounted), keys)
	}
	return l, true
}
