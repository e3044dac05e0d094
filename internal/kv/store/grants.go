package store

import (
	"cmp"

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
	return grantRecord{max(xxhash.Sum64(id.Nonce[:])^id.Owner, 1), by}
}

// GrantedBy reports whether a request made the key lease that has this id now, and whether s knows.
func (s *State) GrantedBy(lease int64, id RequestID) (made, known bool) {
	if first := s.requests.find(id); first != nil {
		id.Owner = first.owner // the first copy may have come while there were no users
	}
	r := s.leases.byID.get(lease)
	known = r.alive() && r.grant.request != 0
	return known && r.grant == grantOf(id, r.grant.by), known
}

// leaseFor returns the id of the key lease that p would be about, if s decided it. A node makes a
// grant's from its request's id, so whoever knows that can take it first. The grant then takes its spare.
func (s *State) leaseFor(p *Proposal) int64 {
	if p.SpareLease != 0 {
		if _, taken := s.leases.get(p.Command.Lease); taken {
			return p.SpareLease
		}
	}
	return p.Command.Lease
}

// LeaseGranted returns the id of the key lease that some copy of p has made, and whether s knows.
// p is a grant that was accepted, and s has come that far.
func (s *State) LeaseGranted(p *Proposal) (lease int64, known bool) {
	if p.SpareLease == 0 {
		return p.Command.Lease, true
	}
	first := s.requests.find(p.ID)
	if first == nil {
		return 0, false
	}
	return cmp.Or(first.sight.spare(), p.Command.Lease), true
}
