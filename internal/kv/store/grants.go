package store

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
)

// A key lease's id can be granted again once the lease has ended, and a repeat of the first grant must not be given the second lease.
// The entry that makes a lease has its request's receipt, so a state notes that as it applies the entry. No snapshot has it,
// so states may differ in what they know, and no verdict may depend on it.

// A grantRecord is the request that made a key lease.
type grantRecord struct {
	lease   int64
	request uint64 // a hash of its nonce
}

func grantOf(lease int64, id RequestID) grantRecord {
	return grantRecord{lease, xxhash.Sum64(id.Nonce[:])}
}

// noteGrants comes before an entry's effects are applied.
func (s *State) noteGrants(fx *effects) {
	var edits []edit[grantRecord]
	for _, e := range fx.leases {
		if _, exists := s.Lease(e.item.ID); e.remove || !exists {
			edits = append(edits, edit[grantRecord]{grantOf(e.item.ID, fx.id), e.remove})
		}
	}
	s.grants = s.grants.with(edits, func(a, b grantRecord) int { return cmp.Compare(a.lease, b.lease) }, nil)
}

// GrantedBy reports whether a request made the key lease that has this id now, and whether s knows.
func (s *State) GrantedBy(lease int64, id RequestID) (made, known bool) {
	g, known := s.grants.get(func(g grantRecord) int { return cmp.Compare(g.lease, lease) })
	return g == grantOf(lease, id), known
}
