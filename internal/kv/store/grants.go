package store

import "github.com/cespare/xxhash/v2"

// A key lease's id can be granted again once the lease has ended, and a repeat of the first grant must not be given the second lease.
// The entry that makes a lease has its request's receipt, so a state notes that as it applies the entry. No snapshot has it,
// so states may differ in what they know, and no verdict may depend on it.

// A grantHash stands for the request that made a key lease.
type grantHash uint64

const unknownGrant grantHash = 0

func grantOf(id RequestID) grantHash { return grantHash(max(xxhash.Sum64(id.Nonce[:]), 1)) }

// GrantedBy reports whether a request made the key lease that has this id now, and whether s knows.
func (s *State) GrantedBy(lease int64, id RequestID) (made, known bool) {
	r := s.leases.byID.get(lease)
	known = r.alive() && r.grant != unknownGrant
	return known && r.grant == grantOf(id), known
}
