package store

import (
	"iter"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// What a node spends on a key or a key lease, beside the bytes of keys and values.
const (
	// keyOverheadBytes is a KeyValue, its place in the trees, and a large value's place
	// in the index of the local cache.
	keyOverheadBytes = 224
	// leaseOverheadBytes is a Lease in two trees whose nodes may be half empty.
	leaseOverheadBytes = 128
)

// A Quota bounds the live data. A zero field sets no bound.
//
// A store that has reached it is full, and refuses whatever would make it larger.
// The write that fills it is let in whole, unless it is as large as the quota by
// itself. So being full is a fact about the state: it needs no entry to raise or
// clear it, and every node can tell.
type Quota struct {
	// Bytes bounds the keys and values.
	Bytes int64
	// MemoryBytes bounds what is kept in memory: the keys, the small values, and the
	// structures for each key and key lease.
	MemoryBytes int64
}

// A usage is the amounts that a Quota bounds.
type usage struct{ bytes, resident, keys, leases int64 }

func (s *State) usage() usage {
	return usage{s.bytes, s.resident, int64(s.Keys()), int64(s.leases.byID.len())}
}

func (u usage) memoryBytes() int64 {
	return u.resident + u.keys*keyOverheadBytes + u.leases*leaseOverheadBytes
}

func (q Quota) share(u usage) (share float64) {
	if q.Bytes > 0 {
		share = float64(u.bytes) / float64(q.Bytes)
	}
	if q.MemoryBytes > 0 {
		share = max(share, float64(u.memoryBytes())/float64(q.MemoryBytes))
	}
	return share
}

// Used returns the share of q that s takes. From 1 on, s is full.
func (q Quota) Used(s *State) float64 { return q.share(s.usage()) }

// Full reports whether s has reached q.
func (q Quota) Full(s *State) bool { return q.Used(s) >= 1 }

// admits reports whether s has room for a command of some kind, which was
// accepted and makes these changes.
func (q Quota) admits(s *State, kind Kind, changes []entry.KeyValue) bool {
	if kind == KindGrant {
		return !q.Full(s)
	}
	var written usage
	for i := range changes {
		if !changes[i].Deleted() {
			written.bytes += keyValueBytes(&changes[i])
			written.resident += residentBytes(&changes[i])
			written.keys++
		}
	}
	if written.keys == 0 || !q.Full(s) && q.share(written) < 1 {
		return true
	}
	growth := s.growth(changes)
	return q.share(growth) <= 0 || !q.Full(s) && q.share(growth) < 1
}

// growth returns what changes would add to s.
func (s *State) growth(changes []entry.KeyValue) (u usage) {
	for old, current := range s.netChanges(changes) {
		u.bytes += keyValueBytes(current) - keyValueBytes(old)
		u.resident += residentBytes(current) - residentBytes(old)
		if old == nil {
			u.keys++
		}
		if current == nil {
			u.keys--
		}
	}
	return u
}

// netChanges yields each changed key as it is in s and as the last of its changes
// would leave it. Either is nil if the key is absent.
func (s *State) netChanges(changes []entry.KeyValue) iter.Seq2[*entry.KeyValue, *entry.KeyValue] {
	return func(yield func(old, current *entry.KeyValue) bool) {
		seen := map[string]bool{}
		for i := range slices.Backward(changes) {
			key, current := changes[i].Key, &changes[i]
			if seen[string(key)] {
				continue
			}
			seen[string(key)] = true
			if current.Deleted() {
				current = nil
			}
			if !yield(s.Get(key), current) {
				return
			}
		}
	}
}
