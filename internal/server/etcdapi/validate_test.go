package etcdapi

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"
)

// The model compares every put with every deletion, as etcd's rule has it.
func TestAPutIsRefusedExactlyIfADeletionCoversIt(t *testing.T) {
	key := rapid.SliceOfN(rapid.ByteRange(0, 5), 1, 2)
	deletion := rapid.Custom(func(t *rapid.T) *pb.DeleteRangeRequest {
		return &pb.DeleteRangeRequest{Key: key.Draw(t, "key"), RangeEnd: rapid.SliceOfN(rapid.ByteRange(0, 5), 0, 2).Draw(t, "end")}
	})
	rapid.Check(t, func(t *rapid.T) {
		deletions, put := rapid.SliceOfN(deletion, 1, 6).Draw(t, "deletions"), key.Draw(t, "put")
		txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: put}}}}}
		for _, d := range deletions {
			op := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: d}}
			if rapid.Bool().Draw(t, "nested") {
				op = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{op}}}}
			}
			txn.Success = append(txn.Success, op)
		}
		covered := slices.ContainsFunc(deletions, func(d *pb.DeleteRangeRequest) bool {
			if len(d.RangeEnd) == 0 {
				return bytes.Equal(put, d.Key)
			}
			return bytes.Compare(put, d.Key) >= 0 && bytes.Compare(put, d.RangeEnd) < 0
		})
		if err := validateDistinct(txn); (err != nil) != covered {
			t.Fatalf("covered is %v, and the error %v", covered, err)
		}
	})
}
