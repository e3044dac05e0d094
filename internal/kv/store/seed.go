package store

import (
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A Seed is the contents of another store, such as an etcd snapshot, from which a new cluster
// starts.
type Seed struct {
	Revision int64
	Keys     []*entry.KeyValue // the live ones, in any order
	Leases   []Lease           // their Expiry is ignored
	Policy   *auth.Edit        // nil if there are no users or roles
	// The seed counts as the log's first entry. Checksum and Wall are that entry's checksum and
	// time.
	Checksum entry.Checksum
	Wall     int64
}

// State returns the state that the seed describes. It refers to the seed's keys and, unlike any
// other state, has their large values loaded. Every earlier revision is compacted, and each key
// lease starts with its whole time to live.
func (seed *Seed) State() (*State, error) {
	s := Empty()
	s.position = entry.Position{Epoch: 1, Index: 1, Revision: seed.Revision, Checksum: seed.Checksum}
	s.stamp = entry.Stamp{Wall: seed.Wall}
	fx := effects{compacts: true, compactTo: seed.Revision, policy: seed.Policy}
	for _, l := range seed.Leases {
		fx.leases = append(fx.leases, edit[Lease]{item: leaseFrom(s.stamp, l.ID, max(l.TTL, LeaseTTLMin))})
	}
	s.applyEffects(&fx)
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
