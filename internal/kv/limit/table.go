package limit

import (
	"iter"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Use is what a prefix holds: the size of its keys and values, and their number.
type Use struct{ Bytes, Keys int64 }

func useOf(kv *entry.KeyValue) Use {
	if kv == nil {
		return Use{}
	}
	return Use{int64(len(kv.Key) + kv.Value.Len()), 1}
}

func (u Use) plus(v Use) Use  { return Use{u.Bytes + v.Bytes, u.Keys + v.Keys} }
func (u Use) minus(v Use) Use { return Use{u.Bytes - v.Bytes, u.Keys - v.Keys} }

// Of returns the part of u that a size bounds.
func (u Use) Of(m Measure) int64 {
	if m == Keys {
		return u.Keys
	}
	return u.Bytes
}

// A Table is a Set, and the use of each prefix that has a size. That is always the sum over its keys
// before Limit.Uncounted, so it is never stored. A Table is immutable, and nil if there are no limits.
//
// Each write makes another. So that it need not copy every sum, a table is mostly one difference from an earlier one.
type Table struct {
	*sums
	earlier      *Table // is nil if this has only the sums
	depth, place int32
	more         Use
}

type sums struct {
	set  *Set
	uses []Use
}

// depthMax differences are added to the sums at once.
const depthMax = 32

// Set returns the limits. It is another pointer once they change.
func (t *Table) Set() *Set {
	if t == nil {
		return nil
	}
	return t.set
}

// Use returns what the prefix at a place holds, as far as it has been counted.
func (t *Table) Use(place int) Use {
	u := t.uses[place]
	for ; t.earlier != nil; t = t.earlier {
		if int(t.place) == place {
			u = u.plus(t.more)
		}
	}
	return u
}

func (t *Table) allUses() []Use {
	if t == nil {
		return nil
	}
	uses := slices.Clone(t.uses)
	for ; t.earlier != nil; t = t.earlier {
		uses[t.place] = uses[t.place].plus(t.more)
	}
	return uses
}

// Changed follows a key from one version to the next. Either may be nil.
func (t *Table) Changed(old, current *entry.KeyValue) *Table {
	if t == nil {
		return nil
	}
	more := useOf(current).minus(useOf(old))
	if more == (Use{}) {
		return t
	}
	if current == nil {
		current = old
	}
	for i := range t.set.Covering(current.Key) {
		if p := &t.set.prefixes[i]; !p.hasSizes || !p.isCounted && string(current.Key) >= t.set.limits[i].Uncounted {
			continue
		}
		if t.depth == depthMax {
			t = &Table{sums: &sums{t.set, t.allUses()}}
		}
		t = &Table{t.sums, t, t.depth + 1, int32(i), more}
	}
	return t
}

// With returns t with these limits in place of their subjects' earlier ones. One without bounds is removed.
func (t *Table) With(changed []Limit, keys Keyspace) *Table {
	limits, uses := slices.Clone(t.Set().All()), t.allUses()
	for _, l := range changed {
		i, found := slices.BinarySearchFunc(limits, l.Subject, bySubject)
		if !found {
			limits, uses = slices.Insert(limits, i, Limit{}), slices.Insert(uses, i, Use{})
		}
		if limits[i], uses[i] = l, l.count(&limits[i], uses[i], keys); l.isEmpty() {
			limits, uses = slices.Delete(limits, i, i+1), slices.Delete(uses, i, i+1)
		}
	}
	if len(limits) == 0 {
		return nil
	}
	return &Table{sums: &sums{newSet(limits), uses}}
}

// Counted returns the table of s over these keys.
func (s *Set) Counted(keys Keyspace) *Table { return (*Table)(nil).With(s.All(), keys) }

// count returns l's use, given that of the limit which it follows. Counting never goes back.
func (l *Limit) count(before *Limit, u Use, keys Keyspace) Use {
	r := l.keys()
	switch {
	case !l.hasSizes():
		return Use{}
	case before.hasSizes() && before.Uncounted == "":
		return u
	case before.hasSizes():
		r.Start = []byte(before.Uncounted)
	}
	if l.Uncounted != "" {
		r.End = []byte(l.Uncounted)
	}
	_ = keys.Ascend(r, func(kv *entry.KeyValue) bool { // which cannot fail for the present
		u = u.plus(useOf(kv))
		return true
	})
	return u
}

// NetChanges yields each key that a write changes, before and after it. Either is nil if the key is absent.
type NetChanges = iter.Seq2[*entry.KeyValue, *entry.KeyValue]

// After returns the table that a write would leave.
func (t *Table) After(net NetChanges) *Table {
	for old, current := range net {
		t = t.Changed(old, current)
	}
	return t
}

// IsFarFromBounds reports whether changes would pass no bound even if they replaced nothing. That takes no lookup of a key.
func (t *Table) IsFarFromBounds(changes []entry.KeyValue) bool {
	if t == nil {
		return true
	}
	var written Use
	for i := range changes {
		if kv := &changes[i]; !kv.Deleted() {
			written.Bytes += useOf(kv).Bytes
			if kv.Version == 1 {
				written.Keys++
			}
		}
	}
	return t.firstPassed(changes, func(int) Use { return written }) == 0
}

// Passed returns a bound on bytes or keys that changes would add to and leave exceeded, or 0. after is their After.
func (t *Table) Passed(changes []entry.KeyValue, after *Table) Ref {
	return t.firstPassed(changes, func(place int) Use { return after.Use(place).minus(t.Use(place)) })
}

func (t *Table) firstPassed(changes []entry.KeyValue, growth func(place int) Use) Ref {
	for i := range changes {
		if changes[i].Deleted() {
			continue
		}
		for place := range t.set.Covering(changes[i].Key) {
			if !t.set.prefixes[place].hasSizes {
				continue
			}
			l, more, used := &t.set.limits[place], growth(place), t.Use(place)
			for _, m := range [...]Measure{Bytes, Keys} {
				if most := l.Bounds[m].Amount; most != 0 && more.Of(m) > 0 && used.Of(m)+more.Of(m) > most {
					return l.Ref(m)
				}
			}
		}
	}
	return 0
}

// WithinReserves yields the use of each prefix of key that holds no more than has been reserved for it.
func (t *Table) WithinReserves(key []byte) iter.Seq[Use] {
	return func(yield func(Use) bool) {
		if t == nil {
			return
		}
		for place := range t.set.Covering(key) {
			if l, use := &t.set.limits[place], t.Use(place); l.Uncounted == "" && l.Bounds[Reserve].Amount >= max(use.Bytes, 1) && !yield(use) {
				return
			}
		}
	}
}
