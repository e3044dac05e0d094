package store

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/entry"
)

// The bounds of a key lease's time to live, in seconds, are etcd's.
const (
	LeaseTTLMin = 2
	LeaseTTLMax = 9_000_000_000
)

// The bounds of the time between entries that only tell the clock.
const (
	clockTickMillisMin = 250
	clockTickMillisMax = 60_000
)

// A Lease is a key lease. Its keys are deleted once the clock passes Expiry.
type Lease struct {
	ID     int64
	TTL    int64 // seconds, as granted; 0 once its keys are being deleted in several entries
	Expiry int64 // on entry.Stamp's Clock
}

// SecondsLeft returns how long l has to live at clock, rounded down. As with
// etcd's finer clock, some time has always passed since it was renewed.
func (l Lease) SecondsLeft(clock int64) int64 { return max(0, (l.Expiry-clock-1)/1000) }

func leaseFrom(now entry.Stamp, id, ttl int64) Lease {
	return Lease{ID: id, TTL: ttl, Expiry: now.Clock + ttl*1000}
}

// An attachment owns its key's bytes: the key's versions come and go under it.
type attachment struct {
	lease int64
	key   string
}

type leaseTable struct {
	byID     tree[Lease]
	byExpiry tree[Lease]
	attached tree[attachment]
}

func byID(a, b Lease) int { return cmp.Compare(a.ID, b.ID) }

func byExpiry(a, b Lease) int { return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), byID(a, b)) }

func byLeaseAndKey(a, b attachment) int {
	if a.lease != b.lease {
		return cmp.Compare(a.lease, b.lease)
	}
	return strings.Compare(a.key, b.key)
}

func (t *leaseTable) get(id int64) (Lease, bool) {
	return t.byID.get(func(l Lease) int { return cmp.Compare(l.ID, id) })
}

// countKeys returns how many keys are attached to a lease, without visiting them.
func (t *leaseTable) countKeys(id int64) int {
	before := t.attached.rank(func(a attachment) int { return cmp.Or(cmp.Compare(a.lease, id), +1) })
	through := t.attached.rank(func(a attachment) int { return cmp.Or(cmp.Compare(a.lease, id), -1) })
	return through - before
}

func (t *leaseTable) apply(edits []edit[Lease]) {
	var queue []edit[Lease]
	t.byID = t.byID.with(edits, byID, func(old, current Lease) {
		if old.ID != 0 {
			queue = append(queue, edit[Lease]{item: old, remove: true})
		}
		if current.ID != 0 {
			queue = append(queue, edit[Lease]{item: current})
		}
	})
	t.byExpiry = t.byExpiry.with(queue, byExpiry, nil)
}

// appendReattachment appends what it takes to follow a key from one version to
// the next. Either may be nil.
func appendReattachment(edits []edit[attachment], old, current *entry.KeyValue) []edit[attachment] {
	if old != nil && current != nil && old.Lease == current.Lease {
		return edits
	}
	if old != nil && old.Lease != 0 {
		edits = append(edits, edit[attachment]{attachment{old.Lease, string(old.Key)}, true})
	}
	if current != nil && current.Lease != 0 {
		edits = append(edits, edit[attachment]{attachment{current.Lease, string(current.Key)}, false})
	}
	return edits
}

// Lease returns the key lease with this id, if it is alive.
func (s *State) Lease(id int64) (Lease, bool) {
	l, ok := s.leases.get(id)
	return l, ok && l.TTL > 0
}

// Leases yields the key leases, the first to expire first.
func (s *State) Leases() iter.Seq[Lease] {
	return func(yield func(Lease) bool) { s.leases.byExpiry.ascend(nil, yield) }
}

// LeaseKeys yields the keys that are attached to a lease, in order.
func (s *State) LeaseKeys(id int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		from := func(a attachment) int { return byLeaseAndKey(a, attachment{lease: id}) }
		s.leases.attached.ascend(from, func(a attachment) bool { return a.lease == id && yield([]byte(a.key)) })
	}
}

// leaseKeyFrom returns the first of a lease's keys that is not before start.
func (s *State) leaseKeyFrom(id int64, start []byte) (key []byte, found bool) {
	first := attachment{id, string(start)}
	s.leases.attached.ascend(func(a attachment) int { return byLeaseAndKey(a, first) }, func(a attachment) bool {
		key, found = []byte(a.key), a.lease == id
		return false
	})
	return key, found
}

func (s *State) grant(id, ttl int64, now entry.Stamp, fx *effects) Refusal {
	switch _, exists := s.leases.get(id); {
	case id == 0:
		return LeaseNotFound
	case ttl > LeaseTTLMax:
		return LeaseTTLTooLarge
	case exists:
		return LeaseExists
	}
	fx.leases = []edit[Lease]{{item: leaseFrom(now, id, max(ttl, LeaseTTLMin))}}
	return Accepted
}

func (s *State) renew(ids []int64, now entry.Stamp, fx *effects) {
	for _, id := range ids {
		if l, ok := s.Lease(id); ok {
			fx.leases = append(fx.leases, edit[Lease]{item: leaseFrom(now, id, l.TTL)})
		}
	}
}

func (s *State) revoke(id int64, fx *effects) ([]entry.KeyValue, Refusal) {
	if _, ok := s.Lease(id); !ok {
		return nil, LeaseNotFound
	}
	deletions, all := s.leaseDeletions(id)
	if !all {
		return nil, TooLarge
	}
	fx.leases = []edit[Lease]{{item: Lease{ID: id}, remove: true}}
	return deletions, Accepted
}

// leaseDeletions returns the deletions of as many of a lease's keys as fit one
// entry, and whether that is all of them.
func (s *State) leaseDeletions(id int64) (deletions []entry.KeyValue, all bool) {
	var size entrySize
	deletions = slices.Grow(deletions, s.leases.countKeys(id))
	for key := range s.LeaseKeys(id) {
		previous := s.Get(key)
		deletion := entry.KeyValue{Key: previous.Key}
		if !size.add(&deletion, previous) && len(deletions) > 0 {
			return deletions, false
		}
		deletions = append(deletions, deletion)
	}
	return deletions, true
}

// expire ends a lease. Expiry cannot be refused, so a lease whose keys overflow
// an entry is marked dead and goes in several.
func (s *State) expire(l Lease) *entry.Body {
	deletions, all := s.leaseDeletions(l.ID)
	l.TTL = 0
	fx := effects{leases: []edit[Lease]{{item: l, remove: all}}}
	return &entry.Body{Changes: deletions, Effects: fx.append(nil)}
}

// clockIsDue reports whether to log the clock for the sake of next, the first
// lease to expire. A new leader resumes the clock from the last entry, so the
// time since then is what a failover would add to every lease. Keeping it under
// half the leader's tenure lets leases age however often leaders change, and
// under half of what next has left costs nothing while next is being renewed.
func (s *State) clockIsDue(next Lease, now entry.Stamp) bool {
	last := s.stamp.Clock
	interval := min(last-s.epochBegan, next.Expiry-last) / 2
	return now.Clock-last >= min(max(interval, clockTickMillisMin), clockTickMillisMax)
}
