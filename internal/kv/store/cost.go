package store

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Cost estimates a command's work, as if all its branches ran. It counts the keys of a range without visiting them.
type Cost struct {
	Ops      int // compares and operations
	Bytes    int // of the keys and values that are put
	Kept     int // puts that keep their key's value
	Compared int // keys in compared ranges, each multiplied by CompareWeight
	Deleted  int // keys in deleted ranges, or on a revoked lease
	Read     int // keys that reads of ranges visit; that is Answer's work, not the leader's

	visited int // keys that the leader may visit
}

// CostOf returns c's cost. It stops counting once the leader would visit more than keysMax keys.
func (s *State) CostOf(c *Command, keysMax int) (cost Cost) {
	switch c.Kind {
	case KindTxn:
		cost.addTxn(s, c.Txn, keysMax)
	case KindRevoke:
		cost.Deleted = s.leases.countKeys(c.Lease)
		cost.visited = cost.Deleted
	}
	return cost
}

// Exceeds reports whether deciding c may visit more than so many keys.
func (s *State) Exceeds(c *Command, keys int) bool { return s.CostOf(c, keys).visited > keys }

// HousekeepingExceeds is Exceeds for what Housekeep would do.
func (s *State) HousekeepingExceeds(now entry.Stamp, keys int) bool {
	next, leased := s.leases.byExpiry.first()
	return leased && now.Clock > next.Expiry && s.leases.countKeys(next.ID) > keys
}

func (c *Cost) addTxn(s *State, txn *pb.TxnRequest, keysMax int) {
	for _, compare := range txn.GetCompare() {
		if c.visited > keysMax {
			return
		}
		keys := s.keysIn(compare.Key, compare.RangeEnd)
		c.Ops++
		c.Compared += keys * CompareWeight(compare)
		c.visited += max(keys, 1)
	}
	for _, ops := range [...][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			if c.visited > keysMax {
				return
			}
			c.Ops++
			c.visited++
			switch op := op.GetRequest().(type) {
			case *pb.RequestOp_RequestRange:
				c.Read += s.KeysRead(op.RequestRange)
			case *pb.RequestOp_RequestPut:
				c.Bytes += len(op.RequestPut.Key) + len(op.RequestPut.Value)
				if op.RequestPut.IgnoreValue {
					c.Kept++
				}
			case *pb.RequestOp_RequestDeleteRange:
				keys := s.keysIn(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd)
				c.Deleted += keys
				c.visited += max(keys, 1) - 1
			case *pb.RequestOp_RequestTxn:
				c.addTxn(s, op.RequestTxn, keysMax)
			}
		}
	}
}

// KeysRead returns how many keys must be visited to answer r.
func (s *State) KeysRead(r *pb.RangeRequest) int {
	if r.CountOnly {
		return 0
	}
	keys := s.keysIn(r.Key, r.RangeEnd)
	if StopsAtLimit(r) && !Filtered(r) {
		return int(min(r.Limit, int64(keys)))
	}
	return keys
}

// keysIn counts a range's keys. A single key counts as none, since its operation covers that.
func (s *State) keysIn(key, rangeEnd []byte) int {
	if len(rangeEnd) == 0 {
		return 0
	}
	keys, _ := s.Count(entry.RangeOf(key, rangeEnd)) // a State never fails
	return keys
}
