package store

import (
	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A key lease's id can be granted again once the lease has ended, and a repeat of the first grant must not be given the second lease.
// The entry that makes a lease has its request's receipt, so a state notes that as it applies the entry. No snapshot has it,
// so states may differ in what they know, and no verdict but a guard's may depend on it.

// A grantRecord is what a state knows of how a key lease was made.
type grantRecord struct {
	request uint64      // a hash of its id, or 0 if that is not known
	by      entry.Index // the entry that made it, or a later one
}

var unknownGrant grantRecord

func grantOf(id RequestID, by entry.Index) grantRecord {
	return grantRecord{max(xxhash.Sum64(id.Nonce[:]), 1), by}
}

// GrantedBy reports whether a request made the key lease that has this id now, and whether s knows.
func (s *State) GrantedBy(lease int64, id RequestID) (made, known bool) {
	r := s.leases.byID.get(lease)
	known = r.alive() && r.grant.request != 0
	return known && r.grant == grantOf(id, r.grant.by), known
}
