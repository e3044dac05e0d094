package store

import (
	"errors"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// A full store has a reserve for key leases, for the places in locks and elections, and for the prefixes
// that an operator has reserved room for. It lies beyond the quota, and each part has its bound.
const (
	// All of it may take one part in reserveMemoryShare beyond Quota.MemoryBytes.
	reserveMemoryShare = 8
	// All places together may hold one part in placesShare of Quota.Bytes, or placesBytesMin if that is more.
	placesShare    = 16
	placesBytesMin = 1 << 20
	// placeBytesMax bounds the key and value of one that counts as a place.
	placeBytesMax = 4 << 10
)

// Limits returns the limits on prefixes and users, and what those prefixes hold.
func (s *State) Limits() *limit.Table { return s.limits }

func (s *State) changeLimit(c *limit.Change, now entry.Stamp, fx *effects) Refusal {
	l, err := s.limits.Set().Decide(c, s, now.Wall)
	if errors.Is(err, limit.ErrNoLimit) {
		return KeyNotFound
	} else if err != nil {
		return TooLarge
	}
	fx.limits = []limit.Limit{l}
	return Accepted
}

// lacksRoom reports whether a command that was accepted, and makes these changes, must be refused as NoSpace. It names the limit, if one is the cause.
func (s *State) lacksRoom(q Quota, kind Kind, changes []entry.KeyValue) (passed limit.Ref, lacks bool) {
	if kind == KindTxn && !s.limits.IsFarFromBounds(changes) {
		passed = s.limits.Passed(changes, s.limits.After(s.netChanges(changes)))
	}
	return passed, passed != 0 || !q.admits(s, kind, changes) && !q.reserveAdmits(s, kind, changes)
}

// reserveAdmits is admits for a full store's reserve. What a transaction adds outside that must fit as it would without it.
func (q Quota) reserveAdmits(s *State, kind Kind, changes []entry.KeyValue) bool {
	used := s.usage()
	memoryHasRoom := func(more int64) bool {
		return share(used.memory+more, q.MemoryBytes+q.MemoryBytes/reserveMemoryShare) < 1
	}
	if q.DiskFull || kind != KindTxn {
		return !q.DiskFull && kind == KindGrant && memoryHasRoom(leaseOverheadBytes)
	}
	after, places := s.limits, s.places
	for old, current := range s.netChanges(changes) {
		after, places = after.Changed(old, current), places+placeBytes(current)-placeBytes(old)
	}
	placesFit := places <= max(q.Bytes/placesShare, placesBytesMin)
	var outside usage
	var memory int64
	for old, current := range s.netChanges(changes) {
		more := growthOf(old, current)
		memory += more.memory
		if current == nil || !(placesFit && placeBytes(current) > 0 || after.IsReserved(current.Key)) {
			outside = usage{outside.bytes + more.bytes, outside.memory + more.memory}
		}
	}
	return q.hasRoom(used, outside) && (memory <= 0 || memoryHasRoom(memory))
}

// placeBytes returns what kv, which may be nil, takes of the room for places.
func placeBytes(kv *entry.KeyValue) int64 {
	if kv == nil || kv.Lease == 0 || keyValueBytes(kv) > placeBytesMax || !isPlace(kv) {
		return 0
	}
	return keyValueBytes(kv)
}
