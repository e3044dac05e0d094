package store

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A full store has a reserve beyond its quota: for key leases, for the places in locks and elections, and for the prefixes
// that an operator has reserved room for. Each part has its own bound, and room that a write frees in the reserve pays for
// nothing elsewhere. Otherwise a key could be put in the reserve and moved out, again and again.
const (
	// All places together may hold one part in placesShare of Quota.Bytes, or placesBytesMin if that is more.
	placesShare    = 16
	placesBytesMin = 1 << 20
	// placeBytesMax bounds the key and value of one that counts as a place.
	placeBytesMax = 4 << 10
)

// These are shares of Quota.MemoryBytes. Together they leave room for admitsUsers.
const (
	// Anybody's leases and places may take the memory to commonMemory, and reserved prefixes to reservedMemory.
	commonMemory   = 1 + 1.0/8
	reservedMemory = commonMemory + 1.0/16
	// ownMemory is divided equally among the reserved prefixes. One that is within its part is not held to reservedMemory.
	ownMemory = 1.0 / 32
)

// A part is the keys that can draw on the same reserves.
type part struct {
	prefix  int // see limit.Set.InnermostReserve
	isPlace bool
}

var unreserved = part{prefix: -1}

// fullStoreAdmits reports whether changes add nothing but what their parts have room for.
func (q Quota) fullStoreAdmits(s *State, changes []entry.KeyValue) bool {
	growth, keys := map[part]usage{}, map[part][]byte{}
	used, limits, places := s.usage(), s.limits, s.places
	memory := used.memory
	add := func(kv *entry.KeyValue, more usage) {
		if kv != nil {
			p := part{s.limits.Set().InnermostReserve(kv.Key), placeBytes(kv) > 0}
			growth[p], keys[p], memory = growth[p].plus(more), kv.Key, memory+more.memory
		}
	}
	for old, current := range s.netChanges(changes) {
		add(old, growthOf(old, nil))
		add(current, growthOf(nil, current))
		limits, places = limits.Changed(old, current), places+placeBytes(current)-placeBytes(old)
	}
	outside := growth[unreserved]
	delete(growth, unreserved)
	for p, more := range growth {
		memoryWithin := func(most float64) bool { return more.memory <= 0 || share(memory, q.MemoryBytes) < most }
		fits := q.hasRoom(used, more) || p.isPlace && places <= q.placesBytes() && memoryWithin(commonMemory)
		for use := range limits.WithinReserves(keys[p]) {
			own := 2*use.Bytes + use.Keys*(keyOverheadBytes+attachmentOverheadBytes) // as if each key had a lease, and so a copy
			fits = fits || memoryWithin(reservedMemory) || share(own, q.MemoryBytes) <= ownMemory/float64(limits.Set().Reserves())
		}
		if !fits {
			outside = outside.plus(usage{max(more.bytes, 0), max(more.memory, 0)})
		}
	}
	return q.hasRoom(used, outside)
}

func (q Quota) placesBytes() int64 { return max(q.Bytes/placesShare, placesBytesMin) }

// admitsNamedLock reports whether c takes a lock as the clients of Python and npm do, and has room. They put a small leased key if
// there is none. That is afterwards a key like any other, so the bound is on the whole store, but for the places.
func (q Quota) admitsNamedLock(s *State, c *Command, changes []entry.KeyValue) bool {
	if q.DiskFull || c.Kind != KindTxn || len(changes) != 1 {
		return false
	}
	kv := &changes[0]
	isAbsent := func(c *pb.Compare) bool {
		return c.Target == pb.Compare_CREATE && c.Result == pb.Compare_EQUAL && c.GetCreateRevision() == 0 && bytes.Equal(c.Key, kv.Key)
	}
	after := s.usage().plus(growthOf(nil, kv))
	return kv.Lease != 0 && kv.Version == 1 && keyValueBytes(kv) <= placeBytesMax && !IsPlace(kv.Key, kv.Lease) && slices.ContainsFunc(c.Transaction().Compare, isAbsent) &&
		(q.Bytes <= 0 || after.bytes-s.places <= q.Bytes+q.placesBytes()) && share(after.memory, q.MemoryBytes) < commonMemory
}

// placeBytes returns what kv, which may be nil, takes of the room for places.
func placeBytes(kv *entry.KeyValue) int64 {
	if kv == nil || kv.Lease == 0 || keyValueBytes(kv) > placeBytesMax || !IsPlace(kv.Key, kv.Lease) {
		return 0
	}
	return keyValueBytes(kv)
}
