package store

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// Policy returns the users and roles. The pointer changes only when they do, so callers may
// compare it.
func (s *State) Policy() *auth.Policy { return s.policy }

// Authorize says whether the caller may ask for c. The rules are etcd's.
func (s *State) Authorize(caller auth.Caller, c *Command) auth.Refusal {
	if !s.policy.Enabled() || caller == auth.Node {
		return auth.Allowed
	}
	switch c.Kind {
	case KindTxn:
		return s.authorizeTxn(caller, c.Txn, map[int64]bool{})
	case KindGrant, KindFence:
		return s.policy.MayAct(caller)
	case KindRevoke:
		return s.AuthorizeLease(caller, auth.Write, c.Lease)
	case KindRenew:
		for _, id := range c.Leases {
			if refusal := s.AuthorizeLease(caller, auth.Write, id); refusal != auth.Allowed {
				return refusal
			}
		}
		return auth.Allowed
	}
	return s.policy.MayAdminister(caller)
}

// AuthorizeLease says whether the caller has that access to all a key lease's keys.
func (s *State) AuthorizeLease(caller auth.Caller, access auth.Access, id int64) auth.Refusal {
	if s.policy.MayAdminister(caller) == auth.Allowed {
		return auth.Allowed
	}
	// A lease may have millions of keys. Checking one key covers all the others in the same
	// permitted range, so the loop skips to the end of that range.
	for key, more := s.leaseKeyFrom(id, nil); more; {
		end, refusal := s.policy.Reach(caller, access, key)
		if refusal != auth.Allowed || end == nil {
			return refusal
		}
		key, more = s.leaseKeyFrom(id, end)
	}
	return s.policy.MayAct(caller)
}

// authorizeTxn checks every branch, whether or not it would run. seen has the key leases that have
// been checked already, since each check walks the lease's keys.
func (s *State) authorizeTxn(caller auth.Caller, txn *pb.TxnRequest, seen map[int64]bool) auth.Refusal {
	for _, c := range txn.GetCompare() {
		if refusal := s.policy.May(caller, auth.Read, entry.RangeOf(c.Key, c.RangeEnd)); refusal != auth.Allowed {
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
		return s.policy.May(caller, auth.Read, entry.RangeOf(op.RequestRange.Key, op.RequestRange.RangeEnd))
	case *pb.RequestOp_RequestPut:
		r := op.RequestPut
		refusal := s.authorizeWrite(caller, entry.RangeOf(r.Key, nil), r.PrevKv)
		if refusal == auth.Allowed && r.Lease != 0 && !seen[r.Lease] {
			seen[r.Lease] = true
			// Without this, anyone could attach a key to a lease, and its owner could no longer revoke it.
			return s.AuthorizeLease(caller, auth.Write, r.Lease)
		}
		return refusal
	case *pb.RequestOp_RequestDeleteRange:
		r := op.RequestDeleteRange
		return s.authorizeWrite(caller, entry.RangeOf(r.Key, r.RangeEnd), r.PrevKv)
	case *pb.RequestOp_RequestTxn:
		return s.authorizeTxn(caller, op.RequestTxn, seen)
	}
	return auth.Allowed
}

func (s *State) authorizeWrite(caller auth.Caller, keys entry.KeyRange, showsPrevious bool) auth.Refusal {
	refusal := s.policy.May(caller, auth.Write, keys)
	if showsPrevious {
		return cmp.Or(refusal, s.policy.May(caller, auth.Read, keys))
	}
	return refusal
}

// administer decides a change to the users and roles, and adds its edit to fx.
func (s *State) administer(c *auth.Change, fx *effects) Refusal {
	edit, refusal := s.policy.Decide(c)
	if edit != nil && len(edit.Append(nil)) > ChangeBytesMax {
		return TooLarge
	}
	fx.policy = edit
	return denial(refusal)
}
