package store

import (
	"cmp"
	"iter"
	"slices"
	"strings"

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

// An attachment owns its key's bytes: the key's versions come and go under it.
type attachment struct {
	lease int64
	key   string
}

// A leaseRecord is all that is known under a lease's id, in one place so that a change copies one path. Keys can
// name a lease that is not alive, as during an import. The record then has only its ID and size.
type leaseRecord struct {
	Lease
	grant grantHash
	// size is that of the entry that would delete its keys. Those go at one revision and its expiry
	// cannot be refused, so the put that would make that entry too large is refused instead.
	size entrySize
}

func (r *leaseRecord) alive() bool { return r.TTL != 0 }

type leaseTable struct {
	byID     tree[leaseRecord]
	byExpiry tree[Lease] // the leases that are alive
	attached tree[attachment]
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

func byLeaseAndKey(a, b attachment) int {
	if a.lease != b.lease {
		return cmp.Compare(a.lease, b.lease)
	}
	return strings.Compare(a.key, b.key)
}

func (t *leaseTable) record(id int64) leaseRecord {
	r, _ := t.byID.get(func(r leaseRecord) int { return cmp.Compare(r.ID, id) })
	r.ID = id
	return r
}

func (t *leaseTable) get(id int64) (Lease, bool) {
	if r := t.record(id); r.alive() {
		return r.Lease, true
	}
	return Lease{}, false
}

// countKeys returns how many keys are attached to a lease, without visiting them.
func (t *leaseTable) countKeys(id int64) int {
	before := t.attached.rank(func(a attachment) int { return cmp.Or(cmp.Compare(a.lease, id), +1) })
	through := t.attached.rank(func(a attachment) int { return cmp.Or(cmp.Compare(a.lease, id), -1) })
	return through - before
}

// hasMoreKeys reports whether a lease has more than so many keys. Its size usually tells.
func (t *leaseTable) hasMoreKeys(id int64, keys int) bool {
	return t.size(id).changes > int64(keys)*deletionOverheadBytes && t.countKeys(id) > keys
}

func (t *leaseTable) size(id int64) entrySize { return t.record(id).size }

// A leaseGrowth is how much some changes add to the size of each lease.
type leaseGrowth map[int64]entrySize

// add follows a key from one version to the next. Either may be nil.
func (g leaseGrowth) add(old, current *entry.KeyValue) {
	if old != nil && old.Lease != 0 {
		g[old.Lease] = g[old.Lease].minus(deletionSize(old))
	}
	if current != nil && current.Lease != 0 {
		g[current.Lease] = g[current.Lease].plus(deletionSize(current))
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
		if size := s.leases.size(id).plus(more); !size.fits() || more.changes > 0 && !quota.mayDelete(size) {
			return true
		}
	}
	return false
}

// apply makes an entry's edits, and notes its growth, which it uses up. A lease that is new is noted as made by grant.
func (t *leaseTable) apply(edits []edit[Lease], grant grantHash, growth leaseGrowth) {
	records := make([]edit[leaseRecord], 0, len(edits)+len(growth))
	put := func(r leaseRecord) {
		r.size = r.size.plus(growth[r.ID])
		delete(growth, r.ID)
		records = append(records, edit[leaseRecord]{r, !r.alive() && r.size == entrySize{}})
	}
	for _, e := range lastEdits(edits, func(a, b edit[Lease]) int { return byID(a.item, b.item) }) {
		r := t.record(e.item.ID)
		if !r.alive() {
			r.grant = grant
		}
		r.Lease = e.item // which is only an ID if it is removed
		put(r)
	}
	for id, more := range growth {
		if more != (entrySize{}) {
			put(t.record(id))
		}
	}
	var queue []edit[Lease]
	t.byID = t.byID.with(records, func(a, b leaseRecord) int { return cmp.Compare(a.ID, b.ID) }, func(old, current leaseRecord) {
		if old.Lease == current.Lease {
			return
		}
		if old.alive() {
			queue = append(queue, edit[Lease]{item: old.Lease, remove: true})
		}
		if current.alive() {
			queue = append(queue, edit[Lease]{item: current.Lease})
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
func (s *State) Lease(id int64) (Lease, bool) { return s.leases.get(id) }

// Leases yields the idle key leases, the first to expire first, and then the active ones.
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
	if s.leases.hasMoreKeys(id, fanout) {
		deletions = make([]entry.KeyValue, 0, s.leases.countKeys(id))
	}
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
