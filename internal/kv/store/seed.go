package store

import (
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A Seed is the contents of a store that was kept elsewhere.
type Seed struct {
	Revision int64
	Keys     []*entry.KeyValue // the live ones, in any order
	Leases   []Lease           // of which Expiry is ignored
	Policy   *auth.Edit        // nil if there are no users or roles
	// Source, unless 0, is the id of a running etcd that the store is to follow.
	Source uint64
	// Checksum starts the chain, and Wall is the time, of a first entry that
	// stands for all that happened there.
	Checksum entry.Checksum
	Wall     int64
}

// State returns the state after that first entry, which keeps the keys and, unlike any other
// state, their large values. All
// before its revision is compacted, request ids from before it are too old to know, and each key lease has its whole time to live.
func (seed *Seed) State() (*State, error) {
	s := Empty()
	s.position = entry.Position{Epoch: 1, Index: 1, Revision: seed.Revision, Checksum: seed.Checksum}
	s.stamp = entry.Stamp{Wall: seed.Wall}
	fx := effects{compacts: true, compactTo: seed.Revision, floor: seed.Revision, policy: seed.Policy, source: Source{Cluster: seed.Source}}
	for _, l := range seed.Leases {
		fx.leases = append(fx.leases, edit[Lease]{item: leaseFrom(s.stamp, l.ID, max(l.TTL, LeaseTTLMin))})
	}
	s.applyEffects(&fx)
	s.leases.apply(fx.leases, unknownGrant, nil)
	keys := slices.SortedFunc(slices.Values(seed.Keys), byKey)
	written := map[int64]int{} // how many large values each revision has
	for i, kv := range keys {
		if kv.Value.Large() {
			named := *kv
			named.Value = entry.ValueAt(written[kv.ModRevision], kv.Value.Bytes())
			keys[i] = &named
			written[kv.ModRevision]++
		}
	}
	if err := s.loadKeys(keys); err != nil {
		return nil, err
	}
	for _, l := range seed.Leases {
		if !s.leases.size(l.ID).fits() {
			return nil, fmt.Errorf("lease %x: %w", l.ID, LeaseFull)
		}
	}
	return s, nil
}
