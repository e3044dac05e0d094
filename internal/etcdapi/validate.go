package etcdapi

import (
	"bytes"
	"maps"
	"slices"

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

// validateTxn allows maxOps in each list of a transaction, less the longest
// list of each transaction around it.
func validateTxn(r *pb.TxnRequest, maxOps int) error {
	longest := max(len(r.Compare), len(r.Success), len(r.Failure))
	if longest > maxOps {
		return rpctypes.ErrGRPCTooManyOps
	}
	if slices.ContainsFunc(r.Compare, func(c *pb.Compare) bool { return len(c.Key) == 0 }) {
		return rpctypes.ErrGRPCEmptyKey
	}
	for _, ops := range branches(r) {
		for _, op := range ops {
			if err := validateOp(op, maxOps-longest); err != nil {
				return err
			}
		}
	}
	return nil
}

func branches(r *pb.TxnRequest) [2][]*pb.RequestOp {
	return [...][]*pb.RequestOp{r.GetSuccess(), r.GetFailure()}
}

func validateOp(op *pb.RequestOp, maxOps int) error {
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
		return validateTxn(op.RequestTxn, maxOps)
	default:
		return rpctypes.ErrGRPCKeyNotFound
	}
	return nil
}

// A footprint is what some operations may write.
type footprint struct {
	puts      map[string]bool
	deletions []*pb.DeleteRangeRequest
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

func footprintOf(ops []*pb.RequestOp) (f footprint, distinct bool) {
	f.puts = map[string]bool{}
	for _, op := range ops {
		if deletion := op.GetRequestDeleteRange(); deletion != nil {
			f.deletions = append(f.deletions, deletion)
		}
	}
	for _, op := range ops {
		if nested := op.GetRequestTxn(); nested != nil && !f.addTxn(nested) {
			return f, false
		}
	}
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil && !f.addPut(put.Key) {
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
		if !f.addPut([]byte(key)) {
			return false
		}
	}
	f.deletions = append(append(f.deletions, success.deletions...), failure.deletions...)
	return successDistinct && failureDistinct
}

func (f *footprint) addPut(key []byte) (distinct bool) {
	deleted := slices.ContainsFunc(f.deletions, func(d *pb.DeleteRangeRequest) bool {
		if len(d.RangeEnd) == 0 {
			return bytes.Equal(key, d.Key)
		}
		return bytes.Compare(key, d.Key) >= 0 && bytes.Compare(key, d.RangeEnd) < 0
	})
	if deleted || f.puts[string(key)] {
		return false
	}
	f.puts[string(key)] = true
	return true
}
