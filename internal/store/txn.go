package store

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/entry"
)

// transact evaluates a transaction's compares and writes. Of its reads it checks
// only the revisions: they are Answer's work.
func (s *State) transact(txn *pb.TxnRequest) (changes []entry.KeyValue, succeeded bool, refusal Refusal) {
	d := draft{base: s}
	succeeded, err := s.run(&d, txn)
	if err != nil {
		return nil, false, err.(Refusal) // a State fails in no other way
	}
	if s.overfillsLease(d.changes) {
		return nil, false, LeaseFull
	}
	return d.changes, succeeded, Accepted
}

func (s *State) run(d *draft, txn *pb.TxnRequest) (succeeded bool, err error) {
	for _, c := range txn.GetCompare() {
		if len(c.RangeEnd) > 0 {
			keys, _ := s.Count(entry.RangeOf(c.Key, c.RangeEnd))
			d.walked += keys * CompareWeight(c)
		}
	}
	if d.walked > s.walkMax() {
		return false, TooLarge
	}
	// As in etcd, nested compares too see none of the transaction's own writes.
	succeeded, err = allHold(s, txn.GetCompare())
	for _, op := range branch(txn, succeeded) {
		if err != nil {
			break
		}
		switch op := op.GetRequest().(type) {
		case *pb.RequestOp_RequestRange:
			if revision := op.RequestRange.Revision; revision != 0 {
				err = s.CheckReadable(revision)
			}
		case *pb.RequestOp_RequestPut:
			if id := op.RequestPut.Lease; id != 0 {
				if _, alive := s.Lease(id); !alive {
					return false, LeaseNotFound
				}
			}
			var previous *entry.KeyValue
			previous, err = d.put(op.RequestPut)
			if err == nil && op.RequestPut.IgnoreValue {
				err = d.keep(previous.Value)
			}
		case *pb.RequestOp_RequestDeleteRange:
			if _, err = d.deleteRange(op.RequestDeleteRange); d.walked > s.walkMax() {
				return false, TooLarge
			}
		case *pb.RequestOp_RequestTxn:
			_, err = s.run(d, op.RequestTxn)
		}
	}
	return succeeded, err
}

// KeptBytesMax bounds the values that one transaction puts again for ignore_value,
// unless there is only one. They go into its entry, so a request of 2 KB could
// otherwise have every node copy, send and log 47 MiB in one step.
const KeptBytesMax = 8 << 20

func (d *draft) keep(value []byte) error {
	d.kept += len(value)
	if d.kept > max(KeptBytesMax, len(value)) {
		return TooLarge
	}
	return nil
}

// CompareWeight returns how many keys c counts as for each that it passes over.
// Comparing 256 bytes of value takes about as long as getting to the next key.
func CompareWeight(c *pb.Compare) int { return 1 + len(c.GetValue())/256 }

// walkMax bounds the keys that one transaction's compares and deletions pass over.
// It lets any range be compared and then deleted. But nesting fits a hundred
// thousand ranges in a request, which would hold up each leader in turn for minutes.
func (s *State) walkMax() int { return 2*s.Keys() + 1<<20 }

// CheckReadable returns FutureRevision, Compacted or nil.
func (s *State) CheckReadable(revision int64) error {
	switch {
	case revision > s.Revision():
		return FutureRevision
	case revision < s.compacted:
		return Compacted
	}
	return nil
}

func branch(txn *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return txn.GetSuccess()
	}
	return txn.GetFailure()
}

func allHold(v View, compares []*pb.Compare) (bool, error) {
	for _, c := range compares {
		if ok, err := holds(v, c); !ok || err != nil {
			return false, err
		}
	}
	return true, nil
}

func holds(v View, c *pb.Compare) (bool, error) {
	if len(c.RangeEnd) == 0 {
		kv, err := lookup(v, c.Key)
		return holdsFor(kv, c), err
	}
	empty, all := true, true
	err := v.Ascend(entry.RangeOf(c.Key, c.RangeEnd), func(kv *entry.KeyValue) bool {
		empty, all = false, holdsFor(kv, c)
		return all
	})
	if empty {
		return holdsFor(nil, c), err
	}
	return all, err
}

// holdsFor compares one key. A missing one has zeros, and no value at all.
func holdsFor(kv *entry.KeyValue, c *pb.Compare) bool {
	if kv == nil {
		if c.Target == pb.Compare_VALUE {
			return false
		}
		kv = &entry.KeyValue{}
	}
	var order int
	switch c.Target {
	case pb.Compare_VALUE:
		order = bytes.Compare(kv.Value, c.GetValue())
	case pb.Compare_CREATE:
		order = cmp.Compare(kv.CreateRevision, c.GetCreateRevision())
	case pb.Compare_MOD:
		order = cmp.Compare(kv.ModRevision, c.GetModRevision())
	case pb.Compare_VERSION:
		order = cmp.Compare(kv.Version, c.GetVersion())
	case pb.Compare_LEASE:
		order = cmp.Compare(kv.Lease, c.GetLease())
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true // as etcd has it
}
