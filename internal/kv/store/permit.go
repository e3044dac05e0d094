package store

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// Policy returns the users and roles. It is another pointer once they change.
func (s *State) Policy() *auth.Policy { return s.policy }

// Authorize says whether the caller may ask for c. The rules are etcd's, but for requireUser.
func (s *State) Authorize(caller auth.Caller, c *Command) auth.Refusal {
	if !s.policy.Enabled() || caller == auth.Node {
		return auth.Allowed
	}
	switch c.Kind {
	case KindTxn:
		return s.authorizeTxn(caller, c.Transaction(), map[int64]bool{})
	case KindGrant, KindFence:
		return s.requireUser(caller)
	case KindRevoke:
		return s.AuthorizeLease(caller, auth.Write, c.Lease)
	}
	return s.policy.MayAdminister(caller)
}

// shutOut reports whether the caller is a user without roles. A key lease takes no permission, but
// counts against the quota, so they get none. Permit does not ask, so that a repeat gets its first answer.
func (s *State) shutOut(caller auth.Caller) bool {
	return s.policy.Enabled() && caller != auth.Node && !s.policy.User(caller.Name).HasRoles()
}

// AuthorizeLease says whether the caller has that access to all a key lease's keys.
func (s *State) AuthorizeLease(caller auth.Caller, access auth.Access, id int64) auth.Refusal {
	if s.policy.MayAdminister(caller) == auth.Allowed {
		return auth.Allowed
	}
	// One look settles all the keys in a permitted range, of which there may be millions.
	for key, more := s.leaseKeyFrom(id, nil); more; {
		end, refusal := s.policy.Reach(caller, access, key)
		if refusal != auth.Allowed || end == nil {
			return refusal
		}
		key, more = s.leaseKeyFrom(id, end)
	}
	return s.requireUser(caller)
}

// requireUser is for key leases and request ids, which may take no permission. A certificate may name anyone.
func (s *State) requireUser(caller auth.Caller) auth.Refusal {
	if s.policy.User(caller.Name) == nil {
		return cmp.Or(s.policy.MayEnter(caller), auth.PermissionDenied)
	}
	return s.policy.MayEnter(caller)
}

// authorizeTxn checks every branch, taken or not. It notes the key leases that it has
// seen, since each costs a look at its keys.
func (s *State) authorizeTxn(caller auth.Caller, txn *pb.TxnRequest, seen map[int64]bool) auth.Refusal {
	for _, c := range txn.GetCompare() {
		if refusal := s.may(caller, auth.Read, c.Key, c.RangeEnd); refusal != auth.Allowed {
			return refusal
		}
	}
	for _, succeeded := range [...]bool{true, false} {
		for _, op := range branch(txn, succeeded) {
			if refusal := s.authorizeOp(caller, op, seen); refusal != auth.Allowed {
				return refusal
			}
		}
	}
	return auth.Allowed
}

func (s *State) authorizeOp(caller auth.Caller, op *pb.RequestOp, seen map[int64]bool) auth.Refusal {
	switch op := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return s.may(caller, auth.Read, op.RequestRange.Key, op.RequestRange.RangeEnd)
	case *pb.RequestOp_RequestPut:
		r := op.RequestPut
		refusal := s.authorizeWrite(caller, r.Key, nil, r.PrevKv)
		if refusal == auth.Allowed && r.Lease != 0 && !seen[r.Lease] {
			seen[r.Lease] = true
			// Or anyone could add a key to a lease, and so deny it to its owner.
			return s.AuthorizeLease(caller, auth.Write, r.Lease)
		}
		return refusal
	case *pb.RequestOp_RequestDeleteRange:
		r := op.RequestDeleteRange
		return s.authorizeWrite(caller, r.Key, r.RangeEnd, r.PrevKv)
	case *pb.RequestOp_RequestTxn:
		return s.authorizeTxn(caller, op.RequestTxn, seen)
	}
	return auth.Allowed
}

func (s *State) authorizeWrite(caller auth.Caller, key, rangeEnd []byte, showsPrevious bool) auth.Refusal {
	refusal := s.may(caller, auth.Write, key, rangeEnd)
	if showsPrevious {
		return cmp.Or(refusal, s.may(caller, auth.Read, key, rangeEnd))
	}
	return refusal
}

// may is the policy's May for one of etcd's ranges. It allocates no end for a single key.
func (s *State) may(caller auth.Caller, access auth.Access, key, rangeEnd []byte) auth.Refusal {
	if len(rangeEnd) == 0 {
		_, refusal := s.policy.Reach(caller, access, key)
		return refusal
	}
	return s.policy.May(caller, access, entry.RangeOf(key, rangeEnd))
}

func (s *State) administer(quota Quota, c *auth.Change, fx *effects) Refusal {
	changes, refusal := s.policy.Decide(c)
	switch {
	case !changes:
		return denial(refusal)
	case c.Adds() && !quota.admitsUsers(s):
		return NoSpace
	}
	fx.policyChange = c
	return Accepted
}
