package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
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

// A Lease is a key lease. Its keys are deleted once the clock passes Expiry, unless it is Active.
type Lease struct {
	ID     int64
	TTL    int64 // seconds, as granted
	Expiry int64 // on entry.Stamp's Clock
	// Active says that a leader may have renewed it beyond Expiry: see deadlines.go.
	Active bool
}

// SecondsLeft returns how long l has to live at clock, rounded down. As with
// etcd's finer clock, some time has always passed since it was renewed, whatever the margin.
func (l Lease) SecondsLeft(clock int64) int64 { return max(0, min(l.TTL-1, (l.Expiry-clock-1)/1000)) }

func leaseFrom(now entry.Stamp, id, ttl int64) Lease {
	return Lease{ID: id, TTL: ttl, Expiry: now.Clock + ttl*1000}
}

type leaseTable struct {
	byID     leaseIndex
	byExpiry tree[Lease] // the leases that are alive
	attached int         // the keys of all
}

func byID(a, b Lease) int { return cmp.Compare(a.ID, b.ID) }

// byExpiry puts the active leases last.
func byExpiry(a, b Lease) int {
	return cmp.Or(cmp.Compare(flag(a.Active, 1), flag(b.Active, 1)), cmp.Compare(a.Expiry, b.Expiry), byID(a, b))
}

// nextToExpire returns the first of the idle leases, if there are any.
func (t *leaseTable) nextToExpire() (Lease, bool) {
	l, found := t.byExpiry.first()
	return l, found && !l.Active
}

func (t *leaseTable) get(id int64) (Lease, bool) {
	if r := t.byID.get(id); r.alive() {
		return r.Lease, true
	}
	return Lease{}, false
}

// countKeys returns how many keys are attached to a lease, without visiting them.
func (t *leaseTable) countKeys(id int64) int { return t.byID.get(id).keys.len() }

func (t *leaseTable) size(id int64) entrySize { return t.byID.get(id).size }

// A leaseGrowth is what some changes to keys do to each lease.
type leaseGrowth map[int64]leaseChange

type leaseChange struct {
	size  entrySize
	moves []keyMove
}

// add follows a key from one version to the next. Either may be nil.
func (g leaseGrowth) add(old, current *entry.KeyValue) {
	moves := old == nil || current == nil || old.Lease != current.Lease
	note := func(kv *entry.KeyValue, size entrySize) {
		its := g[kv.Lease]
		if its.size = its.size.plus(size); moves {
			its.moves = append(its.moves, keyMove{kv.Key, kv == old})
		}
		g[kv.Lease] = its
	}
	if old != nil && old.Lease != 0 {
		note(old, entrySize{}.minus(deletionSize(old)))
	}
	if current != nil && current.Lease != 0 {
		note(current, deletionSize(current))
	}
}

// overfillsLease reports whether changes would leave some lease too large for one entry.
// One that was filled under a larger quota may stay as it is.
func (s *State) overfillsLease(quota Quota, changes []entry.KeyValue) bool {
	if !slices.ContainsFunc(changes, func(kv entry.KeyValue) bool { return kv.Lease != 0 }) {
		return false
	}
	growth := leaseGrowth{}
	for old, current := range s.netChanges(changes) {
		growth.add(old, current)
	}
	for id, more := range growth {
		if size := s.leases.size(id).plus(more.size); !size.fits() || more.size.changes > 0 && !quota.mayDelete(size) {
			return true
		}
	}
	return false
}

// apply makes an entry's edits, and its growth, whose keys were added in order and which it uses up. A lease that is new is noted as made by grant.
func (t *leaseTable) apply(edits []edit[Lease], grant grantRecord, growth leaseGrowth) {
	records := slices.Grow(make([]leaseRecord, 0, 1), max(len(edits), len(growth)))
	queue := make([]edit[Lease], 0, 2)
	put := func(r leaseRecord) {
		more, keys := growth[r.ID], r.keys.len()
		delete(growth, r.ID)
		r.size, r.keys = r.size.plus(more.size), r.keys.with(more.moves)
		records, t.attached = append(records, r), t.attached+r.keys.len()-keys
	}
	for _, e := range lastEdits(edits, func(a, b edit[Lease]) int { return byID(a.item, b.item) }) {
		r := t.byID.get(e.item.ID)
		if r.alive() {
			queue = append(queue, edit[Lease]{item: r.Lease, remove: true})
		} else {
			r.grant = grant
		}
		if r.Lease = e.item; r.alive() { // one that is removed has only its ID
			queue = append(queue, e)
		}
		put(r)
	}
	for id, more := range growth {
		if more.size != (entrySize{}) || len(more.moves) > 0 {
			put(t.byID.get(id))
		}
	}
	t.byID, t.byExpiry = t.byID.with(records), t.byExpiry.with(queue, byExpiry, nil)
}

// Lease returns the key lease with this id, if it is alive.
func (s *State) Lease(id int64) (Lease, bool) { return s.leases.get(id) }

// Leases yields the idle key leases, the first to expire first, and then the active ones.
func (s *State) Leases() iter.Seq[Lease] {
	return func(yield func(Lease) bool) { s.leases.byExpiry.ascend(nil, yield) }
}

// LeaseKeys yields the keys that are attached to a lease, in order.
func (s *State) LeaseKeys(id int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.leases.byID.get(id).keys.ascend("", func(key string) bool { return yield([]byte(key)) })
	}
}

// leaseKeyFrom returns the first of a lease's keys that is not before start.
func (s *State) leaseKeyFrom(id int64, start []byte) (key []byte, found bool) {
	s.leases.byID.get(id).keys.ascend(string(start), func(first string) bool {
		key, found = []byte(first), true
		return false
	})
	return key, found
}

func (s *State) grant(id, ttl, margin int64, now entry.Stamp, fx *effects) Refusal {
	switch _, exists := s.leases.get(id); {
	case id == 0:
		return LeaseNotFound
	case ttl > LeaseTTLMax:
		return LeaseTTLTooLarge
	case exists:
		return LeaseExists
	}
	l := leaseFrom(now, id, max(ttl, LeaseTTLMin))
	l.Expiry, l.Active = l.Expiry+margin, true
	fx.leases = []edit[Lease]{{item: l}}
	return Accepted
}

func (s *State) revoke(id int64, fx *effects) ([]entry.KeyValue, Refusal) {
	if _, ok := s.Lease(id); !ok {
		return nil, LeaseNotFound
	}
	return s.endLease(id, fx), Accepted
}

// endLease adds the end of a lease to fx, and returns the deletions of its keys.
func (s *State) endLease(id int64, fx *effects) (deletions []entry.KeyValue) {
	fx.leases = []edit[Lease]{{item: Lease{ID: id}, remove: true}}
	deletions = slices.Grow(deletions, s.leases.countKeys(id))
	for key := range s.LeaseKeys(id) {
		deletions = append(deletions, entry.KeyValue{Key: key})
	}
	return deletions
}

// clockIsDue reports whether to log the clock for the sake of next, the first
// lease to expire. A new leader resumes the clock from the last entry, so the
// time since then is what a failover would add to every lease. Keeping it under
// half the leader's tenure lets leases age however often leaders change, and
// under half of what next has left takes few entries. Active leases need none.
func (s *State) clockIsDue(next Lease, now entry.Stamp) bool {
	last := s.stamp.Clock
	interval := min(last-s.epochBegan, next.Expiry-last) / 2
	return now.Clock-last >= min(max(interval, clockTickMillisMin), clockTickMillisMax)
}
