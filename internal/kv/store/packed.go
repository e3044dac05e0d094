package store

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Packed returns c with the large values of its puts compressed, as its entry will store them, so
// that no step has to compress them. The packed command is decided just as c is, but Answer needs
// the original.
func (c Command) Packed() Command {
	isLarge := func(put *pb.PutRequest) bool { return len(put.Value) > entry.SmallValueBytesMax }
	if c.Kind == KindTxn && !c.packed && anyPut(c.Txn, isLarge) {
		c.Txn, c.packed = packTxn(c.Txn), true
	}
	return c
}

// anyPut reports whether any put in txn, in either branch and at any depth, satisfies is.
func anyPut(txn *pb.TxnRequest, is func(*pb.PutRequest) bool) bool {
	has := func(op *pb.RequestOp) bool {
		if put := op.GetRequestPut(); put != nil {
			return is(put)
		}
		return op.GetRequestTxn() != nil && anyPut(op.GetRequestTxn(), is)
	}
	return slices.ContainsFunc(txn.GetSuccess(), has) || slices.ContainsFunc(txn.GetFailure(), has)
}

func packTxn(txn *pb.TxnRequest) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: txn.Compare, Success: packOps(txn.Success), Failure: packOps(txn.Failure)}
}

func packOps(ops []*pb.RequestOp) []*pb.RequestOp {
	ops = slices.Clone(ops)
	for i, op := range ops {
		if r := op.GetRequestPut(); r != nil {
			ops[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{
				Key: r.Key, Value: entry.Pack(r.Value), Lease: r.Lease, PrevKv: r.PrevKv, IgnoreValue: r.IgnoreValue, IgnoreLease: r.IgnoreLease,
			}}}
		} else if txn := op.GetRequestTxn(); txn != nil {
			ops[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: packTxn(txn)}}
		}
	}
	return ops
}
