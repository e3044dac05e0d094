package store

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Exceeds reports whether deciding c may visit more than so many keys. It counts
// the keys of a range without visiting them, and stops as soon as it knows.
func (s *State) Exceeds(c *Command, keys int) bool {
	switch c.Kind {
	case KindTxn:
		return !c.IsFolded() && s.keysLeft(c.Txn, keys) < 0
	case KindImport:
		items, _ := c.Import.weigh()
		return items > keys
	case KindRevoke:
		return s.leases.countKeys(c.Lease) > keys
	}
	return false
}

// LeaseKeyCount returns how many keys a key lease has, without visiting them.
func (s *State) LeaseKeyCount(id int64) int { return s.leases.countKeys(id) }

// HousekeepingExceeds is Exceeds for what Housekeep would do.
func (s *State) HousekeepingExceeds(now entry.Stamp, keys int) bool {
	next, leased := s.leases.nextToExpire()
	return leased && now.Clock > next.Expiry && s.leases.countKeys(next.ID) > keys
}

// keysLeft takes the keys of txn's compares and of both its branches from left.
func (s *State) keysLeft(txn *pb.TxnRequest, left int) int {
	for _, c := range txn.GetCompare() {
		if left -= s.keysIn(c.Key, c.RangeEnd); left < 0 {
			return left
		}
	}
	for _, ops := range [...][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			switch op := op.GetRequest().(type) {
			case *pb.RequestOp_RequestDeleteRange:
				left -= s.keysIn(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd)
			case *pb.RequestOp_RequestTxn:
				left = s.keysLeft(op.RequestTxn, left-1)
			default:
				left-- // the leader does not read a range
			}
			if left < 0 {
				return left
			}
		}
	}
	return left
}

// keysIn returns the keys in one of etcd's ranges, but at least 1.
func (s *State) keysIn(key, rangeEnd []byte) int {
	if len(rangeEnd) == 0 {
		return 1
	}
	keys, _ := s.Count(entry.RangeOf(key, rangeEnd))
	return max(keys, 1)
}
