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
	// attachmentOverheadBytes is a leased key's place in a tree whose nodes may be half empty. It has a copy of the key too.
	attachmentOverheadBytes = 48
	// leaseOverheadBytes is about what a lease takes in its index and in the order of expiry.
	leaseOverheadBytes = 128
)

// A Quota bounds the live data. A zero field sets no bound.
//
// A store that has reached it is full, and refuses whatever would add to the bound that it has reached,
// but for its reserve: see reserve.go.
// The write that fills it is let in whole, unless it is as large as the quota by
// itself. So being full is a fact about the state: it needs no entry to raise or
// clear it, and every node can tell.
type Quota struct {
	// Bytes bounds the keys and values.
	Bytes int64
	// MemoryBytes bounds what is kept in memory: the keys, the small values, the
	// structures for each key and key lease, and the users and roles.
	MemoryBytes int64
	// DeletionBytes bounds the keys that one revision deletes, and so those of a key lease. A node
	// holds about ten copies of an entry while it sends, logs, indexes and flushes it.
	DeletionBytes int64
	// DiskFull says that the history has no more room. The store is then full whatever its size, and
	// refuses every write that has a value, since even one that replaces a larger one adds to the history.
	DiskFull bool
}

// A usage is the amounts that a Quota bounds.
type usage struct{ bytes, memory int64 }

func (u usage) plus(v usage) usage { return usage{u.bytes + v.bytes, u.memory + v.memory} }

func (s *State) usage() usage {
	u := usage{s.bytes, s.memory + int64(s.leases.byExpiry.len())*leaseOverheadBytes}
	if s.policy != nil { // or s has only keys
		u.memory += s.policy.MemoryBytes()
	}
	return u
}

// memoryBytes returns what a node spends on kv, which may be nil.
func memoryBytes(kv *entry.KeyValue) int64 {
	if kv == nil {
		return 0
	}
	bytes := allocated(residentBytes(kv)) + keyOverheadBytes
	if kv.Lease != 0 {
		bytes += allocated(int64(len(kv.Key))) + attachmentOverheadBytes
	}
	return bytes
}

// allocated rounds up as Go does a large object. What it wastes on a smaller one is at most a fifth.
func allocated(bytes int64) int64 {
	const largeBytes, pageBytes = 32 << 10, 8 << 10
	if bytes <= largeBytes {
		return bytes
	}
	return (bytes + pageBytes - 1) / pageBytes * pageBytes
}

func share(used, bound int64) float64 {
	if bound <= 0 {
		return 0
	}
	return float64(used) / float64(bound)
}

// Used returns the share of q that s takes. From 1 on, s is full.
func (q Quota) Used(s *State) float64 { return q.usedBy(s.usage()) }

func (q Quota) usedBy(u usage) float64 {
	used := max(share(u.bytes, q.Bytes), share(u.memory, q.MemoryBytes))
	if q.DiskFull {
		return max(used, 1)
	}
	return used
}

// Full reports whether s has reached q.
func (q Quota) Full(s *State) bool { return q.Used(s) >= 1 }

// admits reports whether s has room for a command of some kind, which was
// accepted and makes these changes.
func (q Quota) admits(s *State, kind Kind, changes []entry.KeyValue) bool {
	if kind == KindGrant {
		return !q.DiskFull && share(s.usage().memory+leaseOverheadBytes, q.MemoryBytes) < commonMemory
	}
	var written usage
	for i := range changes {
		if !changes[i].Deleted() {
			written.bytes += keyValueBytes(&changes[i])
			written.memory += memoryBytes(&changes[i])
		}
	}
	switch {
	case q.DiskFull:
		return written == usage{}
	case q.hasRoom(s.usage(), written): // which is at least the growth, and takes no lookup
		return true
	case q.Full(s):
		return q.fullStoreAdmits(s, changes)
	}
	return q.hasRoom(s.usage(), s.growth(changes))
}

// admitsUsers reports whether s has room for more users, roles or permissions. They may go a quarter
// past the bound on memory, which is further than keys can, so that root can still give somebody the right to clear a full store.
func (q Quota) admitsUsers(s *State) bool {
	return share(s.usage().memory, q.MemoryBytes+q.MemoryBytes/4) < 1
}

// overdeletes reports whether changes delete more than one revision may.
func (q Quota) overdeletes(changes []entry.KeyValue) bool {
	var size entrySize
	for i := range changes {
		if changes[i].Deleted() {
			size.add(&changes[i], nil)
		}
	}
	return len(changes) > 1 && !q.mayDelete(size)
}

func (q Quota) mayDelete(size entrySize) bool { return share(size.changes, q.DeletionBytes) <= 1 }

// hasRoom judges each bound by itself, since a write may free one at a small cost to the other.
func (q Quota) hasRoom(used, more usage) bool {
	fits := func(used, more, bound int64) bool { return more <= 0 || bound <= 0 || max(used, more) < bound }
	// A value that becomes small moves into memory. All of them could double it, so only some may.
	if more.bytes < 0 {
		q.MemoryBytes += q.MemoryBytes / 8
	}
	return fits(used.bytes, more.bytes, q.Bytes) && fits(used.memory, more.memory, q.MemoryBytes)
}

// growth returns what changes would add to s.
func (s *State) growth(changes []entry.KeyValue) (u usage) {
	for old, current := range s.netChanges(changes) {
		u = u.plus(growthOf(old, current))
	}
	return u
}

func growthOf(old, current *entry.KeyValue) usage {
	return usage{keyValueBytes(current) - keyValueBytes(old), memoryBytes(current) - memoryBytes(old)}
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
