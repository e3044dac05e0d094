package etcdapi

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A request with several faults gets the error that etcd would find first.

func validateRange(r *pb.RangeRequest) error {
	switch {
	case len(r.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case r.SortOrder < pb.RangeRequest_NONE || r.SortOrder > pb.RangeRequest_DESCEND,
		r.SortTarget < pb.RangeRequest_KEY || r.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// nestedOpsFactor times --max-txn-ops bounds all of a transaction's compares and
// operations together. etcd has no such bound. By default it allows 64 transactions of
// 64 operations in each branch.
const nestedOpsFactor = 128

// validateTxn returns how many compares and operations r has in all.
func validateTxn(r *pb.TxnRequest, maxOps int) (ops int, err error) {
	err = validateNested(r, maxOps, &ops)
	return ops, err
}

// validateNested allows maxOps in each list of a transaction, less the longest
// list of each transaction around it. It adds their lengths to total.
func validateNested(r *pb.TxnRequest, maxOps int, total *int) error {
	longest := max(len(r.Compare), len(r.Success), len(r.Failure))
	if longest > maxOps {
		return rpctypes.ErrGRPCTooManyOps
	}
	if slices.ContainsFunc(r.Compare, func(c *pb.Compare) bool { return len(c.Key) == 0 }) {
		return rpctypes.ErrGRPCEmptyKey
	}
	*total += len(r.Compare) + len(r.Success) + len(r.Failure)
	for _, ops := range branches(r) {
		for _, op := range ops {
			if err := validateOp(op, maxOps-longest, total); err != nil {
				return err
			}
		}
	}
	return nil
}

func branches(r *pb.TxnRequest) [2][]*pb.RequestOp {
	return [...][]*pb.RequestOp{r.GetSuccess(), r.GetFailure()}
}

func validateOp(op *pb.RequestOp, maxOps int, total *int) error {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return validateRange(op.RequestRange)
	case *pb.RequestOp_RequestPut:
		switch r := op.RequestPut; {
		case len(r.Key) == 0:
			return rpctypes.ErrGRPCEmptyKey
		case r.IgnoreValue && len(r.Value) > 0:
			return rpctypes.ErrGRPCValueProvided
		case r.IgnoreLease && r.Lease != 0:
			return rpctypes.ErrGRPCLeaseProvided
		}
	case *pb.RequestOp_RequestDeleteRange:
		if len(op.RequestDeleteRange.Key) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	case *pb.RequestOp_RequestTxn:
		return validateNested(op.RequestTxn, maxOps, total)
	default:
		return rpctypes.ErrGRPCKeyNotFound
	}
	return nil
}

// A footprint is what some operations may write.
type footprint struct {
	puts map[string]bool
	// deleted has the end of each deleted range by its start. No two of them touch.
	deleted btree.Map[string, string]
}

// validateDistinct refuses a transaction that could put a key twice, or both put
// and delete it. It misses what etcd misses, so that what works there works
// here: a deletion that is open-ended, or in a later nested transaction.
func validateDistinct(r *pb.TxnRequest) error {
	for _, ops := range branches(r) {
		if len(ops) == 0 || len(ops) == 1 && ops[0].GetRequestTxn() == nil {
			continue
		}
		if _, distinct := footprintOf(ops); !distinct {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	return nil
}

func footprintOf(ops []*pb.RequestOp) (f *footprint, distinct bool) {
	f = &footprint{puts: map[string]bool{}}
	for _, op := range ops {
		if deletion := op.GetRequestDeleteRange(); deletion != nil {
			end := string(deletion.RangeEnd)
			if end == "" {
				end = string(deletion.Key) + "\x00"
			}
			f.addDeletion(string(deletion.Key), end)
		}
	}
	for _, op := range ops {
		if nested := op.GetRequestTxn(); nested != nil && !f.addTxn(nested) {
			return f, false
		}
	}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil && !f.addPut(string(put.Key)) {
			return f, false
		}
	}
	return f, true
}

func (f *footprint) addTxn(r *pb.TxnRequest) (distinct bool) {
	success, successDistinct := footprintOf(r.Success)
	failure, failureDistinct := footprintOf(r.Failure)
	maps.Copy(success.puts, failure.puts) // only one branch runs, so they may overlap
	for key := range success.puts {
		if !f.addPut(key) {
			return false
		}
	}
	for _, branch := range [...]*footprint{success, failure} {
		for start, end := range branch.deleted.Scan {
			f.addDeletion(start, end)
		}
	}
	return successDistinct && failureDistinct
}

func (f *footprint) addPut(key string) (distinct bool) {
	if _, end := f.deletionFrom(key); key < end || f.puts[key] {
		return false
	}
	f.puts[key] = true
	return true
}

// addDeletion merges a range with all that it touches.
func (f *footprint) addDeletion(start, end string) {
	if start >= end {
		return
	}
	for from, to := f.deletionFrom(end); to >= start; from, to = f.deletionFrom(end) {
		f.deleted.Delete(from)
		start, end = min(start, from), max(end, to)
	}
	f.deleted.Set(start, end)
}

// deletionFrom returns the last deleted range that starts at or before key. If there
// is none, both are empty, which is before every key.
func (f *footprint) deletionFrom(key string) (start, end string) {
	f.deleted.Descend(key, func(from, to string) bool {
		start, end = from, to
		return false
	})
	return start, end
}
